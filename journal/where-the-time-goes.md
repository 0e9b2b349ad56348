# Where the time goes at full size

**The question, which one machine can't answer.** At Driftline's own size, with sixty servers on machines and disks of their own, where does a call's time go, and a replacement's? Which machines finish last, and why?
Thirty-two cores carry 15% of that load, on one shared disk.
