# In a space with transactions, a put of the largest value was refused as too large

**Fixed.** Failed calls. `TestALatePutMayHaveTheLargestValue` shows it.

A plain put that reaches its sequencer after its range of tags has ended gains a second step, which reads its name. The bound on a transaction of several steps then applied, and a value within about a name's length of 1 MiB is over it.
It showed among 60 such puts, 20 at a time. A refused one changed nothing.

The bound now applies only to a commit of several objects.
