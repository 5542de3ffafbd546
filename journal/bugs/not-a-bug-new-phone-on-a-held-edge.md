# Not a bug: a bundle for a new phone fails where the old phone's would have waited

An independent tester of the operator's tools saw it. We had ben leave his only mission, replaced his phone, and sent to him.
`send` exits with 1 and says `recipient_replaced`. Without the replacement it exits with 3, and the bundle goes once he returns.

Nothing permits that edge, so the new phone gets no grant for it, and there is no held edge to wait on. The sender is told at once, nothing was accepted, and the bundle did not come after his return.
The advice to send it again helps only once something permits the edge.
