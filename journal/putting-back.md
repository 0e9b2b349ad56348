# Putting a saved value back

## The problem

After a power cut, [one damaged write that was never acknowledged](bugs/lone-damaged-write-after-power-cut.md) stops the reads of its object, and only slower writes could prevent that. The acknowledged value is saved.
But the operator had to find the object in a log, pick a name under `lost+found/`, and put it. If a client wrote the object meanwhile, that put undid the write.

## The options

| option | verdict |
| --- | --- |
| Look first, then put | A race remains |
| A put on the condition of the version | It needs a read, and the read fails |
| A plain write whose tag range ends just above the unreadable tag | A later write from a slow clock has the same time and a higher bump, so it is inside the range |
| Store a made-up tag just above the unreadable one | If the value returns, an update may choose the same tag, or be hidden by it |
| **An update with a new condition, `IfUnreadable`** | Chosen. No plain write fits between an update and its base, and updates agree among themselves |

The sequencer's read for it ends with the tag alone, once a quorum holds that tag and a repair has failed. The read of a sequencer that is taking over does so too, or clients that keep trying to update the object would leave every sequencer stuck before the operator's turn.
For the same reason the read asks whether a repair has failed since it began, and not whether one is running: other readers start the next at once. No other update is applied to such a version.

A tentative tag is never held by a quorum, so the command times out there. Its absent member settles that case, or a plain put does.

## Names

A monitoring token may see the status and no names, so they come from a second call, to each server that reports damage. A name can have any bytes, and no quoting gets a NUL through a shell. So the command has it percent-encoded, and needs no quotes.

## What went wrong

The simulator's scenes passed, while real servers put back an empty value. On the wire an update's value travels as the request's, which we had left unset, and the simulator doesn't encode its messages.

At first the command took any saved value below the unreadable one, and so [undid deletes](bugs/put-back-undeletes.md).
