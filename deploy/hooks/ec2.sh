#!/bin/sh
# A hook for 'theseus controller', for servers that listen on the private IPv4 addresses of EC2 instances in one AWS region.
# It needs the aws program, with the rights ec2:DescribeInstances, ec2:DescribeVolumes and ec2:ListVolumesInRecycleBin.
# Set VPC_IDS to their VPCs, with commas between: an instance in any other may have the same address as a server elsewhere.
# A volume must stay with its server: if you copy one, or restore its snapshot, stop the controller first.
set -eu

case $1 in
locate)
	: "${VPC_IDS:?must list the VPCs of the servers, with commas between}"
	case ${3%:*} in *[!0-9.]*) # a public name may lead to a balancer, whose end says nothing of the server
		echo "$3 has no IPv4 address, so this hook can't tell its instance" >&2
		exit 1
		;;
	esac
	# A server drains while its instance shuts down, and its note must outlast that.
	# shellcheck disable=SC2016 # the backticks are a JMESPath literal
	found=$(aws ec2 describe-instances --filters "Name=vpc-id,Values=$VPC_IDS" "Name=network-interface.addresses.private-ip-address,Values=${3%:*}" Name=instance-state-name,Values=running,shutting-down,stopping \
		--query 'Reservations[].Instances[].[InstanceId, join(`","`, BlockDeviceMappings[].Ebs.VolumeId)]' --output text)
	if [ "$(echo "$found" | wc -l)" -gt 1 ]; then
		echo "several instances are at $3" >&2
		exit 1
	fi
	echo "$found" | tr '\t' ' '
	;;
destroyed)
	# An instance that isn't listed may be another account's, so only "terminated" counts. EC2 shows that for about an hour.
	state=$(aws ec2 describe-instances --filters "Name=instance-id,Values=${2% *}" --query 'Reservations[].Instances[].State.Name' --output text)
	[ "$state" = terminated ] || { echo no && exit; }
	left=$(aws ec2 describe-volumes --filters "Name=volume-id,Values=${2#* }" --query 'Volumes[].VolumeId' --output text)
	# Some releases of aws don't follow this listing's pages. Each answer is the next page's token, or "-", and then the volumes.
	token=
	while [ -z "$left" ] && [ "$token" != - ]; do
		page=$(aws ec2 list-volumes-in-recycle-bin --no-paginate ${token:+"--next-token=$token"} \
			--query "[[NextToken || '-'], Volumes[].VolumeId][]" --output text)
		next=${page%%[[:space:]]*}
		if [ -z "$next" ] || [ "$next" = "$token" ]; then
			echo "the listing of the Recycle Bin has no end" >&2
			exit 1
		fi
		token=$next
		for volume in $page; do
			case ,${2#* }, in *,"$volume",*) left=$volume ;; esac
		done
	done
	if [ -z "$left" ]; then echo yes; else echo no; fi
	;;
*)
	echo "usage: $0 locate ID ADDRESS REGION | destroyed NAME" >&2
	exit 2
	;;
esac
