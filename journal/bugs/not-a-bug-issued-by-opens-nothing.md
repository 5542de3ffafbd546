# Not a bug: `revoke --issued-by` puts back no leaving and no earlier rule

A stolen key took `ana` out of her mission and changed its rule. After the command she was still out, and the rule was `talk none`.

That is [the rule](../issued-by.md): the command opens nothing. The time of a loss is a guess, and a leaving that the key's owner had made after it must not be undone.
The mail by name on those edges was kept, and was handed over after `device sync` and `mission set`, which the runbook asks for. Its table lacked the row for a narrowed rule, and has it now.

We ran this on the authority's logic with the real gate: `what_a_key_has_closed_stays_closed_until_the_roster_and_the_rule_are_given_again`.
