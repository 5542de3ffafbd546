# app-23: a waiting message was dropped, though the deletion had said that it still goes

**Found by** an independent reviewer of the web app's fixes. Rank 1.

**How it showed.** With no signal she wrote to her mission, and deleted the conversation under "What waits to be sent still goes". After 8 days the message and its file were gone.
A notice in the first member's conversation said that something for him was never sent. It named no mission, and had no tap.

**Cause.** A bundle that is [set aside](app-4-dropped-after-a-week-offline.md) is sent anew from its entry, and the deletion had taken that.

**Fix.** The entry of a message that is still queued is kept out of sight, until a copy has left or ended. If the bundle is set aside, it comes back in its conversation with both buttons.
The notice remains for an acknowledgement, and for what 0.5.0 has deleted.

**Not chosen.** To leave every waiting message in view. She may be deleting because someone is about to look at the phone.

**Test.** `test_waiting_message_of_a_deleted_conversation_is_dropped.py`. In its control the message goes by itself, and does not come back.

**Cost.** Such a message shows again after its deletion, without thumbnails.

**Review.** The hidden entry is shown again before its delivery is noted, which deletes it. In Chromium, a waiting message of a deleted conversation came back and called her, once its edge was revoked.
