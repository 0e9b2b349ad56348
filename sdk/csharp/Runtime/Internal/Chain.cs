using System;
using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>What has become of a request of a chain.</summary>
    enum Fate : byte { Open, DidNothing, Unknown, Succeeded }

    /// <summary>
    /// Puts, adds, appends and an owner's puts needn't wait for their turn behind others of their kind. Such a write is sent at once, and names
    /// the one before it, and the servers keep their order. The writes still end in turn. See "Chains" in proto/client.proto.
    ///
    /// A follower gets a second attempt only while it is in doubt. Otherwise it goes back to the line.
    /// A put that has a follower is retried only to learn what it has done. If that is nothing, its follower's fate decides.
    ///
    /// This is one request of a chain. The first gets its Flight only when it is followed.
    /// </summary>
    sealed class Flight
    {
        /// <summary>Ends every call that a request stands for, since any of them could otherwise land after the follower.</summary>
        public static readonly Exception FollowedError = new TheseusException(Theseus.Error.Unavailable, "the put could not be sent again, as a later one may have been applied");

        public Call Sender;
        public Flight Next;
        /// <summary>The first attempt at this request once that has been sent, and at its predecessor until this has ended.</summary>
        public Link First, After;
        /// <summary>An attempt has failed, so nothing more follows.</summary>
        public bool Broken;

        // Of a follower, until it has the turn.
        public readonly List<Call> Group = new List<Call>();
        public int MadeAtTurn;

        /// <summary>The events that wait for this add and for no later one.</summary>
        public Bell Readers;

        /// <summary>Its own attempts are over, with this response or error.</summary>
        public bool Landing;
        public Response Response;
        public Exception Error;
        public Fate Fate;

        public bool Follows => After.Id != null;

        public Flight Cleared()
        {
            Sender = null;
            Next = null;
            Readers = null;
            First = default(Link);
            Broken = false;
            Reopen();
            return this;
        }

        /// <summary>An owner's put may go on with another request, as the first of the chain.</summary>
        public void Reopen()
        {
            After = default(Link);
            Landing = false;
            Response = null;
            Error = null;
            Fate = Fate.Open;
        }

        /// <summary>This is a put, so a retry must keep the version of an earlier attempt, unless its follower has done nothing.</summary>
        public bool Followed => Next != null && !Sender.Asked.IsUpdate;

        /// <summary>It is DidNothing unless this is a put that has done nothing, and has a follower.</summary>
        public Fate FateToShare(bool inDoubt) => Followed && !inDoubt ? Next.Fate : Fate.DidNothing;

        /// <summary>Turns the result of the request's own attempts into its final one, and returns false if that has to wait.</summary>
        public bool Land(bool inDoubt)
        {
            if (Fate != Fate.Open) return true;
            var shared = Error == null ? Fate.DidNothing : FateToShare(inDoubt);
            if (shared == Fate.Open && !Sender.Over) return false;
            if (shared == Fate.Succeeded)
            {
                Response = new Response(Merge.VersionBefore(Next.Response.Version, -1));
                Error = null;
            }
            else if (shared != Fate.DidNothing) Error = FollowedError;
            Fate = Error == null ? Fate.Succeeded : Error == FollowedError || (Error as TheseusException)?.Error == Theseus.Error.Unknown ? Fate.Unknown : Fate.DidNothing;
            return true;
        }
    }

    /// <summary>What a follower needs of its predecessor's first attempt.</summary>
    struct Link
    {
        public byte[] Id;
        public ulong Born, Until;
        public int MaxChain; // at that attempt's server
    }

    static class Chain
    {
        /// <summary>Returns the last request under way, if so many calls at the front of the line may follow it.</summary>
        public static Flight Tail(Line line, Pool<Flight> flights, out int count)
        {
            count = 0;
            var head = line.Head;
            var kind = head.Asked;
            if (line.Broken || line.Waiting.Count == 0 || !Fits(line.Waiting, 1, kind)) return null;
            if (head.Flight == null && (!Fits(line.Group, line.Group.Count, kind) || !head.BeginChain(head, flights))) return null;
            int length = 0, bytes = 0;
            var tail = head.Flight;
            for (var flight = tail; flight != null; flight = flight.Next, length++)
            {
                if (flight.Broken) return null;
                bytes += (tail = flight).Sender.Asked.Size;
            }
            if (length >= tail.First.MaxChain) return null;
            count = Merge.Mergeable(line.Waiting);
            for (var i = kind.IsAppend ? 0 : count - 1; i < count; i++) bytes += line.Waiting[i].Asked.Size;
            return Fits(line.Waiting, count, kind) && bytes <= Rules.MaxChainBytes ? tail : null;
        }

        /// <summary>A group with reads is in no chain, since their answers need the version that the group itself has left.</summary>
        static bool Fits(List<Call> calls, int count, Request kind)
        {
            for (var i = 0; i < count; i++)
            {
                var r = calls[i].Asked;
                if (calls[i].Alone || !r.MayChain || r.IsAdd != kind.IsAdd || r.IsAppend != kind.IsAppend || r.Owner != kind.Owner) return false;
            }
            return true;
        }
    }
}
