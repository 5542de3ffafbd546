# The app says who has a message, and only what it can prove

A trial of the app as a lead and as a field worker found one leak and several wrong answers. In most, the app had taken one fact for another: a conversation for an audience, a receipt for a reading, its own store for the truth.

## Who gets a reply

Under `--talk leads`, a member's message to her mission reaches only the leads. A lead saw it in the mission's conversation, and her *Reply* went to every member.

| option | verdict |
| --- | --- |
| Reply in the mission only where its rule is `all` | No grant tells a device the rule. It may also have changed since, and "Send to those who missed it" reaches a few under any rule |
| Put the audience into the message | The command and 0.6.0's phones send none, and a large mission's list is long |
| File a member's report under her name | It needs the same knowledge |
| **Reply goes to the sender's own conversation, with the quote** | Chosen. It needs no knowledge, and an acknowledgement already goes that way |

*Reply to all* is a second button. A mission's draft with a quote says how many it goes to, which also covers drafts that 0.6.0 has stored. The cost is that a member who answers an order lands in her lead's conversation.

## A receipt is one phone's

A phone collected an order, nobody opened it, and the phone was replaced. The lead saw "Delivered" for good. The app has to know which phone signed.

| option | verdict |
| --- | --- |
| Note the name's phone when the receipt comes | Wrong for a lead who was away: the replacement's grant comes ahead of the receipt |
| Note it when she sends | Wrong if she wrote offline after the replacement, and the copy went to the new phone |
| Compare the bundle's date with the revocation's | Wrong within the clocks' doubt, which is hours after a restart |
| **The device keeps the edge on which it placed each copy** | Chosen. It is exact, and costs 16 bytes a copy, so only the app turns `keeps_recipients_phones` on |

Two slips of mine passed the scene with the lead away. Reading the table of sent bundles as a whole finds only those of earlier releases, and a message by name gets its position on a shortcut that kept no edge. I first blamed the order in which grants come. A test of the device alone showed both.

The app looks through its valid bundles once for each grant that follows a revoked one, and at a bundle whenever such a name's copy has news. A copy that is acknowledged needs nothing. Any other counts as missed, so the usual "Send to those who missed it" takes it.
Only an urgent message calls her. Otherwise each replacement would raise a call for every line of a week's chat. What 0.6.0 has sent has no edge on record, and stays "Delivered".

## Out of date

An entry now keeps its expiry, and the view compares that with the time. Nothing is stored when it passes, so an order is live again if the network's time is set back.

The trap is the clock. After a start with no signal the app has only the phone's, and one that is a day ahead would silence a live order. So only the authority's time ends a call. The phone's clock gives "may be out of date", and so does a sender that could not date its message.
An expired order stays unread, and can still be acknowledged. The label can be 15 s late, which is the longest pause between two views. Entries from 0.6.0 have no expiry.

## "Not delivered" needs the custodians' word

A browser can lose its last writes, so "this store never sent it" proves nothing. The device had two shortcuts that rested on it, and [app-451](bugs/app-451-delivered-and-called-not-delivered.md) and [app-737](bugs/app-737-read-order-is-called-not-delivered.md) each patched one.

- A dated copy that expired unsubmitted was `expired` at once. That shortcut is deleted, and the custodians vouch as for any device.
- An undated copy that may be too old was "Not sent" at once, and no receipt would ever correct that. Now the custodians are asked for the edge's last position. If they have had more than the store knows of, it is `unknown`.

The cost is a round trip before the word, for which later mail to that recipient waits. Where custodians cannot tell, a message that never left reads "May or may not have arrived", calls her, and can be sent again. For a dated one that is so if a relay has restarted since, and the recipient was connected when she wrote or the authority was down too.
The edge's last position would prove more there, but the copy's own header has taken that position by the time of the question.
Deleting `is_never_restored` altogether was considered. The library's path sends a bundle with a minute of validity left, and gives its recipient a notice of a message that she is about to get.

## A stop that loses

Relays refuse a suspended phone's stop, since a thief must not take back what its owner has sent. At the resumption a relay has a bundle, a waiting recipient, and at most a request that either of the two may have made. The phone may be out of reach for longer than the bundle is valid.
If the relay honours the request or waits for the phone, a thief has destroyed accepted mail. If it does neither, the owner's stop loses. No relay can tell the two cases apart, so this stays as a limit, on the side of custody.

What could be mended is the answer. The call "Stop not confirmed" used to end in silence, just as after a success. Now whatever is reported delivered after her stop raises "Stopped too late", until she leaves it. That also covers a stop that was made offline.

## Smaller ones

- **The banner** had one conversation for each kind of call. It now names three and counts the rest. A button for each would fill a phone's screen when a team calls for help.
- **"Show earlier messages"** relied on the browser's scroll anchoring, which is off at the very top of a box. The page now holds the neighbouring entry in place itself.
- **A language** was changed by loading the page again, which locks the app and loses the files that were chosen. It now changes in place. A lock, a kill or an update still loses them, so a draft that lacks files is refused until she adds them or leaves them out.
- **A replacement's link** was declined as soon as the app was unlocked, for [app-9](bugs/app-9-declined-invite-stays-armed.md). An invite has no name, so the app cannot tell hers from a colleague's. It now declines one only once a relay has shown that this phone is still in use. A colleague's link is therefore offered if the phone is revoked before its next connection, as it would be if she opened it a moment later.
