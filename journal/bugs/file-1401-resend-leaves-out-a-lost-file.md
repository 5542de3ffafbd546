# file-1401: `resend` left out a file that a damaged store had lost

**How it showed.** After a rescue, an unsent bundle went again with only its whole files. Neither end heard of the others.

**Fix.** The bundle's own list names all its files. The new bundle lists the lost ones too, with no pieces, and they end as `damaged` at both ends, as any queued file does that cannot be read. To refuse the call would have needed an option in every interface, and the recipient would still have heard nothing.

**Test.** `a_rescue_counts_only_the_whole_files_of_an_unsent_bundle`.
