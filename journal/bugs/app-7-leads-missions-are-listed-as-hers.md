# app-7: her lead's other missions were listed as hers

**Found by** an independent tester of the web app.

**How it showed.** She wrote to a mission that she was not in. It was called delivered, and reached only the lead, as a private message.

**Cause.** A grant names all of its recipient's missions. It also says which of them the sender has never been in, but only recipients kept that.

**Fix.** The sender keeps it too, and `Device::missions` lists only its own. The app lists by that, and checks it before it queues. An updated app asks for its grants once more, and takes again those that were stored without it.

**Not chosen.** To refuse such an order in the library would stop dispatch servers that are in no mission, which the manual allows.

**A mistake on the way.** I first asked for the grants again, but the device passes over one whose number it knows. So the record must tell "none" from "not kept".

**Test.** `test_leads_other_missions_are_listed_as_hers.py`.

**Cost.** One whole directory after the update. Until that has come, the old list shows.

**Review.** The list followed a move to her lead's other mission, and back.
