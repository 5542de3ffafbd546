# A relisted lead came back as a member, and an import dropped `lead`

**Found** by an independent tester of permissions. Under `--talk leads` the mission's mail stayed held.

**Cause.** Without a `lead` column a device kept its present part, and a leaver has none. An import's rows have no place for a lead.

**Fix.** A leaver gets back the part that the roster took from her, which the leaving records. `device import` makes the leads once the devices are there.

**Test.** `crates/authority/tests/logic/people.rs`: `a_lead_whom_one_file_has_missed_leads_again`, and `an_import_makes_the_leads_that_its_file_names` among the commands' tests.

**Cost and limits.** Leavings that 0.3.0 logged do not say who led. An import's leads are further requests; if one fails, the command says to repeat it.

**A reviewer's finds.** The first fix let a repeated import undo a demotion, and gave a revoked lead's place to a namesake. An import now promotes only devices that have yet to join, and a place comes back only by id or `--same-people`.
