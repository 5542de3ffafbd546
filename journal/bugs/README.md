# The bugs

`tools/index-bugs` writes this page. A bug is *open* if the [known issues](../../README.md#known-issues) list it,
or if a scene of it is expected to fail.
It is a *limit* if it [cannot be fixed](../../docs/limits.md#what-cannot-be-fixed).
The others are *closed*, and their files say how.
The tests are the bug's scenes, or else those that its file names.

| id | status | what happened | tests |
| --- | --- | --- | --- |
| app-1 | closed | [an urgent order came with no sign, and a backlog was marked read unseen](app-1-order-arrives-unseen.md) | [test_backlog_in_the_open_conversation_is_marked_read_unseen](../../regressions/tests/app/test_backlog_in_the_open_conversation_is_marked_read_unseen.py), [test_urgent_order_below_the_view_gives_no_sign](../../regressions/tests/app/test_urgent_order_below_the_view_gives_no_sign.py) |
| app-2 | closed | [a picture kept its location under "without location"](app-2-picture-keeps-its-location.md) | [test_jpeg_under_another_name_keeps_its_location](../../regressions/tests/app/test_jpeg_under_another_name_keeps_its_location.py), [test_png_keeps_its_location_under_the_tick](../../regressions/tests/app/test_png_keeps_its_location_under_the_tick.py) |
| app-3 | closed | [a revoked phone with a full disk kept its mail, and another window kept its draft](app-3-wipe-needs-room.md) | [test_draft_in_another_window_outlasts_the_wipe](../../regressions/tests/app/test_draft_in_another_window_outlasts_the_wipe.py), [test_revoked_phone_with_a_full_disk_keeps_its_mail](../../regressions/tests/app/test_revoked_phone_with_a_full_disk_keeps_its_mail.py) |
| app-4 | closed | [a message that was written after a week offline was dropped](app-4-dropped-after-a-week-offline.md) | [test_message_of_unknown_age_waits_for_her_word](../../regressions/tests/app/test_message_of_unknown_age_waits_for_her_word.py), [test_message_written_after_a_week_offline_is_never_sent](../../regressions/tests/app/test_message_written_after_a_week_offline_is_never_sent.py) |
| app-5 | closed | [deleting a conversation destroyed an order that she had not seen](app-5-deletion-destroys-an-unseen-order.md) | [test_deleting_a_conversation_destroys_an_order_she_never_saw](../../regressions/tests/app/test_deleting_a_conversation_destroys_an_order_she_never_saw.py) |
| app-6 | closed | [a draft lost its urgency and its quote, and a lock erased it](app-6-draft-loses-its-urgency.md) | [test_urgent_tick_and_quote_are_dropped_from_a_draft](../../regressions/tests/app/test_urgent_tick_and_quote_are_dropped_from_a_draft.py) |
| app-7 | closed | [her lead's other missions were listed as hers](app-7-leads-missions-are-listed-as-hers.md) | [test_leads_other_missions_are_listed_as_hers](../../regressions/tests/app/test_leads_other_missions_are_listed_as_hers.py) |
| app-8 | closed | [what did not fit on the disk was fetched without end](app-8-fetched-without-end.md) | [test_file_that_does_not_fit_is_fetched_without_end](../../regressions/tests/app/test_file_that_does_not_fit_is_fetched_without_end.py), [test_mail_that_does_not_fit_is_fetched_without_end](../../regressions/tests/app/test_mail_that_does_not_fit_is_fetched_without_end.py) |
| app-9 | closed | [a colleague's invite stayed armed](app-9-declined-invite-stays-armed.md) |  |
| app-10 | closed | [one bad block locked her out](app-10-bad-block-locks-her-out.md) | [test_one_bad_block_locks_her_out](../../regressions/tests/app/test_one_bad_block_locks_her_out.py) |
| app-11 | closed | [the app asked for an acknowledgement that nobody could give](app-11-impossible-acknowledgement.md) | [test_announced_order_asks_for_an_impossible_acknowledgement](../../regressions/tests/app/test_announced_order_asks_for_an_impossible_acknowledgement.py) |
| app-12 | closed | [a send failed with no word, hung, or went twice](app-12-sends-that-fail-or-repeat.md) | [test_refusal_is_lost_while_she_looks_elsewhere](../../regressions/tests/app/test_refusal_is_lost_while_she_looks_elsewhere.py), [test_two_taps_on_send_again_send_two_copies](../../regressions/tests/app/test_two_taps_on_send_again_send_two_copies.py), [test_window_that_gave_way_while_preparing_can_send_nothing](../../regressions/tests/app/test_window_that_gave_way_while_preparing_can_send_nothing.py) |
| app-13 | closed | ["Last up to date" named a time after an order that the app lacked](app-13-up-to-date-after-a-missed-order.md) | [test_frozen_app_says_it_was_up_to_date_after_a_missed_order](../../regressions/tests/app/test_frozen_app_says_it_was_up_to_date_after_a_missed_order.py) |
| app-14 | closed | [a hardened Firefox sent a photo as noise](app-14-photo-sent-as-noise.md) | [test_photo_is_sent_as_noise_by_a_hardened_firefox](../../regressions/tests/app/test_photo_is_sent_as_noise_by_a_hardened_firefox.py) |
| app-15 | closed | [the app took a slow link for a silent one](app-15-slow-link-taken-for-silent.md) | [test_app_takes_a_slow_link_for_a_silent_one](../../regressions/tests/app/test_app_takes_a_slow_link_for_a_silent_one.py) |
| app-16 | closed | [joined at `index.html`, the app did not start offline](app-16-no-offline-start-at-index-html.md) | [test_app_at_index_html_does_not_start_offline](../../regressions/tests/app/test_app_at_index_html_does_not_start_offline.py) |
| app-17 | closed | [false words](app-17-false-words.md) | [test_listener_is_told_that_she_has_no_contacts](../../regressions/tests/app/test_listener_is_told_that_she_has_no_contacts.py), [test_lost_orders_notice_is_not_in_its_mission](../../regressions/tests/app/test_lost_orders_notice_is_not_in_its_mission.py) |
| app-20 | closed | [of over 100 open orders, the oldest stopped asking and were deleted unseen](app-20-oldest-order-deleted-unseen.md) | [test_oldest_of_many_open_orders_is_deleted_unseen](../../regressions/tests/app/test_oldest_of_many_open_orders_is_deleted_unseen.py) |
| app-21 | closed | [a deleted message stayed on the screen as a draft's quote](app-21-deleted-message-in-a-quote.md) | [test_deleted_message_stays_in_the_drafts_quote](../../regressions/tests/app/test_deleted_message_stays_in_the_drafts_quote.py) |
| app-22 | closed | [a lock clears the sign of a failed send](app-22-lock-clears-not-sent.md) | [test_lock_clears_the_sign_of_a_failed_send](../../regressions/tests/app/test_lock_clears_the_sign_of_a_failed_send.py) |
| app-23 | closed | [a waiting message was dropped, though the deletion had said that it still goes](app-23-deleted-while-it-waited.md) | [test_waiting_message_of_a_deleted_conversation_is_dropped](../../regressions/tests/app/test_waiting_message_of_a_deleted_conversation_is_dropped.py) |
| app-24 | closed | [a full disk is called "No connection"](app-24-full-disk-called-no-connection.md) | [test_revoked_phone_with_a_full_disk_keeps_its_mail](../../regressions/tests/app/test_revoked_phone_with_a_full_disk_keeps_its_mail.py) |
| app-310 | closed | [a message that never left "may or may not have arrived"](app-310-unsent-message-may-have-arrived.md) | [test_message_that_never_left_may_have_arrived](../../regressions/tests/app/test_message_that_never_left_may_have_arrived.py) |
| app-311 | closed | [a message that the app calls stopped still arrives](app-311-stopped-message-arrives.md) | [test_message_that_is_called_stopped_still_arrives](../../regressions/tests/app/test_message_that_is_called_stopped_still_arrives.py) |
| app-312 | closed | [a failed acknowledgement leaves no sign](app-312-failed-acknowledgement-has-no-sign.md) | [test_failed_acknowledgement_leaves_no_sign](../../regressions/tests/app/test_failed_acknowledgement_leaves_no_sign.py) |
| app-380 | closed | [a burst scrolled an announced urgent order away as read](app-380-burst-scrolls-an-order-away.md) | [test_burst_scrolls_an_announced_order_away](../../regressions/tests/app/test_burst_scrolls_an_announced_order_away.py) |
| app-381 | closed | [a revoked lead's order had no warning](app-381-revoked-leads-order-has-no-warning.md) | [test_revoked_leads_order_has_no_warning](../../regressions/tests/app/test_revoked_leads_order_has_no_warning.py) |
| app-450 | closed | [a message that was sent again hid a later miss](app-450-sent-again-hides-a-later-miss.md) | [test_message_sent_again_hides_a_later_miss](../../regressions/tests/app/test_message_sent_again_hides_a_later_miss.py) |
| app-451 | closed | [a delivered message was called "Not delivered"](app-451-delivered-and-called-not-delivered.md) | [test_delivered_message_is_called_not_delivered](../../regressions/tests/app/test_delivered_message_is_called_not_delivered.py) |
| app-452 | closed | [a mission's message went again to a leaver](app-452-sent-again-to-a-leaver.md) | [test_message_sent_again_reaches_a_leaver](../../regressions/tests/app/test_message_sent_again_reaches_a_leaver.py) |
| app-453 | closed | [with a bad block in each file, the app's store took no write](app-453-a-bad-block-in-each-file.md) | `each_file_makes_up_for_a_bad_block_in_the_other` |
| app-454 | closed | [a file that failed after its text had arrived did not call her](app-454-failed-file-has-no-call.md) | [test_failed_file_leaves_no_sign](../../regressions/tests/app/test_failed_file_leaves_no_sign.py) |
| app-455 | closed | [no warning on a removed phone's order if its edge was revoked first](app-455-no-warning-after-an-edge-was-revoked.md) | [test_revoked_leads_order_has_no_warning](../../regressions/tests/app/test_revoked_leads_order_has_no_warning.py) |
| app-731 | closed | [discarded mail was still called "on hold"](app-731-discarded-mail-is-called-held.md) | [test_discarded_mail_is_still_called_held](../../regressions/tests/app/test_discarded_mail_is_still_called_held.py) |
| app-732 | closed | [an open order hid a message that had failed](app-732-open-order-hides-a-failure.md) | [test_open_order_hides_a_failed_message](../../regressions/tests/app/test_open_order_hides_a_failed_message.py) |
| app-733 | closed | [a reply above the keyboard counted as read, though no word of it had shown](app-733-reply-is-read-unseen.md) | [test_reply_above_the_keyboard_is_read_unseen](../../regressions/tests/app/test_reply_above_the_keyboard_is_read_unseen.py) |
| app-734 | closed | [damage to both copies of the reserve stopped every write](app-734-damaged-reserve-stops-writes.md) | [test_damaged_reserve_stops_every_write](../../regressions/tests/app/test_damaged_reserve_stops_every_write.py) |
| app-737 | closed | [a mission's message that had been read was called "Not delivered in time"](app-737-read-order-is-called-not-delivered.md) | [test_read_order_is_called_not_delivered](../../regressions/tests/app/test_read_order_is_called_not_delivered.py) |
| app-780 | closed | [a lost order left no notice in its mission](app-780-lost-order-leaves-no-notice-in-its-mission.md) | [test_order_without_a_header_leaves_no_notice_in_its_mission](../../regressions/tests/app/test_order_without_a_header_leaves_no_notice_in_its_mission.py) |
| app-800 | closed | [the list cut off the start of an Arabic order](app-800-list-cuts-off-an-arabic-order.md) | [test_list_cuts_off_the_start_of_an_arabic_order](../../regressions/tests/app/test_list_cuts_off_the_start_of_an_arabic_order.py) |
| app-870 | closed | [the app dialled a slow link again and again after a change of network](app-870-slow-link-is-dialled-again-and-again.md) | [test_app_takes_a_slow_link_for_a_silent_one](../../regressions/tests/app/test_app_takes_a_slow_link_for_a_silent_one.py) |
| app-923 | **open** | [damage to the same frame of both files keeps the app from opening (open)](app-923-both-files-damaged-at-one-record.md) |  |
| app-971 | closed | [the app kept a subscription under the old key](app-971-old-push-key.md) | [test_app_keeps_a_subscription_under_the_old_push_key](../../regressions/tests/app/test_app_keeps_a_subscription_under_the_old_push_key.py) |
| app-972 | closed | [the app was blank, or stopped, in WebKit](app-972-webkit.md) | [test_app_fails_on_webkits_word_for_a_busy_file](../../regressions/tests/app/test_app_fails_on_webkits_word_for_a_busy_file.py), [test_app_is_blank_in_a_browser_without_storage](../../regressions/tests/app/test_app_is_blank_in_a_browser_without_storage.py) |
| app-973 | closed | [a lead's reply to a private report went to the whole mission](app-973-reply-goes-to-the-mission.md) | [test_reply_to_a_private_report_goes_to_the_mission](../../regressions/tests/app/test_reply_to_a_private_report_goes_to_the_mission.py) |
| app-974 | closed | [an unread order stayed "Delivered" after its phone was replaced](app-974-delivered-to-a-replaced-phone.md) | [test_order_on_a_replaced_phone_stays_delivered](../../regressions/tests/app/test_order_on_a_replaced_phone_stays_delivered.py) |
| app-975 | closed | [an expired order showed as urgent and live](app-975-expired-order-shows-as-live.md) | [test_expired_order_shows_as_live](../../regressions/tests/app/test_expired_order_shows_as_live.py) |
| app-976 | closed | [the banner named one of several urgent conversations](app-976-banner-names-one.md) | [test_banner_names_one_of_two_urgent_conversations](../../regressions/tests/app/test_banner_names_one_of_two_urgent_conversations.py) |
| app-977 | closed | ["Show earlier messages" jumped over what it loaded](app-977-earlier-messages-jumped-over.md) | [test_earlier_messages_are_jumped_over](../../regressions/tests/app/test_earlier_messages_are_jumped_over.py) |
| app-978 | closed | [a change of language dropped a draft's photo, and the text went without it](app-978-draft-goes-without-its-photo.md) | [test_draft_goes_without_its_photo](../../regressions/tests/app/test_draft_goes_without_its_photo.py) |
| app-979 | closed | [a replacement's link was lost on the old phone](app-979-replacements-link-is-lost.md) | [test_replacements_link_is_lost_on_the_old_phone](../../regressions/tests/app/test_replacements_link_is_lost_on_the_old_phone.py) |
| app-1420 | closed | [the scene of a revoked phone with a full disk failed on slow hosts](app-1420-browser-deletes-the-data-on-a-full-disk.md) | `test_revoked_phone_with_a_full_disk_keeps_its_mail` |
| app-1720 | closed | [a locked app gave up an SOS in silence](app-1720-locked-app-drops-an-sos.md) |  |
| app-1721 | closed | [sending an SOS again hid that it was taken up](app-1721-repeat-hides-a-taken-up-sos.md) |  |
| app-1722 | closed | [a stall put a full phone's search for room off for minutes](app-1722-search-for-room-put-off.md) | `long_turns_put_a_search_off_but_not_for_long` |
| budget-820 | closed | [a phone greets a doubted relay once each round trip, past its budget](budget-820-greetings-while-a-relay-is-doubted.md) | `old_leases::what_waits_for_a_lease_does_not_greet_a_doubted_relay_once_each_round_trip` |
| check-1 | closed | [tests and checkers that accepted more after they had failed](check-1-loosened-checks.md) |  |
| check-2 | **open** | [a broken set-up passed for an open bug, and CI played no control](check-2-open-bugs-took-any-error.md) |  |
| check-3 | **open** | [tests that failed once each, and nobody found why](check-3-tests-that-failed-once.md) |  |
| check-4 | **open** | [seeds that fail](check-4-failing-seeds.md) |  |
| check-5 | **open** | [the documents disagreed with each other in 16 places](check-5-documents-disagreed.md) |  |
| check-650 | closed | [the rewritten scene of file-19 passed on 0.5.0](check-650-a-scene-that-passed-unfixed.md) |  |
| check-651 | closed | [P5 failed a backup that showed what it held](check-651-order-across-a-recipients-backups.md) | `a_backup_may_show_what_it_held_after_a_later_bundle_that_it_never_had` |
| check-822 | closed | [a drill gives a restarted relay no time to copy large files](check-822-drill-ignores-large-files.md) |  |
| check-1251 | closed | [a redraw replaces the button that an officer is about to click](check-1251-redraw-replaces-a-button.md) | `two_officers_work_a_shift` |
| check-1690 | **open** | [a restored sender gave up valid bundles as *unknown*, where the checker allows only `in_doubt` (open)](check-1690-a-doubted-bundle-ends-as-unknown.md) |  |
| check-1762 | **open** | [one report of a broken P2 is explained, but was not traced (open)](check-1762-a-reported-leak-was-not-traced.md) |  |
| console-1 | closed | [a device's page says "revoked" while the revocation is pending](console-1-pending-looks-done.md) | [test_pending_restriction_looks_done](../../regressions/tests/permission/test_pending_restriction_looks_done.py) |
| console-2 | closed | [Cancel on a slow "New invite" voided the old one, and showed none](console-2-cancel-voids-the-invite.md) | `cancel_on_a_slow_new_invite_leaves_the_operator_one_that_works` |
| console-3 | closed | [six small faults of the console](console-3-small-faults.md) |  |
| console-10 | closed | [a relay is listed as revoked while that is pending](console-10-relay-listed-as-revoked-while-pending.md) | [test_pending_restriction_looks_done](../../regressions/tests/permission/test_pending_restriction_looks_done.py) |
| console-970 | closed | [Enter passed a warning](console-970-enter-passes-a-warning.md) |  |
| console-971 | closed | [the sheet of invites missed people](console-971-sheet-misses-people.md) |  |
| console-972 | closed | [a preview counted what a release would not free](console-972-preview-counts-too-much.md) |  |
| custody-1 | closed | [Revoking one phone stopped the network](custody-1-oversized-testimony.md) | [test_frames](../../regressions/tests/test_frames.py) |
| custody-2 | closed | [Other frames outgrew their readers](custody-2-frames-over-the-limit.md) | [test_frames](../../regressions/tests/test_frames.py) |
| custody-3 | closed | [Adding or draining a relay stranded accepted mail](custody-3-forgotten-cards.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-4 | closed | [One relay's made-up receipt deleted all three copies](custody-4-made-up-receipt.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-5 | closed | [A phone never found relays that were rebuilt at their old addresses](custody-5-rebuilt-relays.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-6 | closed | [A broken phone's mail came behind its replacement's](custody-6-two-phones-one-name.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-7 | closed | [With one relay dead and the others restarted, phones got nothing](custody-7-two-restarted-survivors.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-8 | closed | [A full relay spent its reserve on grants, and then stood still](custody-8-spent-reserve.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-9 | closed | [One full disk stopped a sender at the two healthy custodians](custody-9-one-full-disk.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-10 | closed | [One full or small relay stopped drains in every zone](custody-10-full-relay-stops-drains.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-11 | closed | [With 65,536 partitions, adding a relay deposed every leader](custody-11-planning-deposes-the-leader.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-12 | closed | [An upload was dropped after 30 s, and not after an hour](custody-12-uploads-dropped-early.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-13 | closed | [A relay's slow disk stopped a phone's live mail in silence](custody-13-slow-disk-silence.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-14 | closed | [A sender's unchecked header spoiled its recipient's reports, or barred *caught up*](custody-14-unchecked-headers.md) | [test_frames](../../regressions/tests/test_frames.py) |
| custody-15 | closed | [A restarted relay gave up on its own predecessor's port](custody-15-port-outlives-the-lock.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-16 | closed | [A wake-up came after five minutes, and not after seconds](custody-16-late-wake-ups.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-17 | closed | [Silent callers delayed a phone that had a pass](custody-17-silent-callers.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-18 | closed | [A new leader moved partitions for no reason](custody-18-new-leader-moves-partitions.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-19 | closed | [an expiring backlog ended every link of a distant phone](custody-19-expiring-backlog-ends-every-link.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-20 | closed | [With one name server down, no relay got a lease again](custody-20-slow-name-server.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-21 | closed | [Mail that came while a wake-up call awaited its answer was never called for](custody-21-mail-during-a-call.md) | `waking::a_call_tells_of_no_mail_that_came_after_the_phone_had_heeded_it` |
| custody-22 | closed | [Delivered bodies stayed for an hour as unfinished uploads](custody-22-delivered-bodies-as-uploads.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-23 | closed | [A restored sender's syncs kept restarting a download](custody-23-download-starts-again.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-24 | closed | [a revocation that took over 2.5 s to arrive kept a relay from every later lease](custody-24-long-revocation-outlasts-patience.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-25 | closed | [A phone that was replaced before the upgrade was passed by its successor](custody-25-replaced-before-the-upgrade.md) |  |
| custody-26 | closed | [on full disks, waiting grants kept a leaving from being answered](custody-26-unsaved-grants-hide-a-commit.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| custody-27 | closed | [a relay with no shutter served off loopback](custody-27-no-shutter-by-default.md) | `by_default_no_relay_that_may_not_filter_packets_starts_off_loopback` |
| custody-28 | closed | [the shutter was open after a host's suspend](custody-28-shutter-after-a-suspend.md) | `the_wall_clock_closes_it_while_the_latches_are_open`, `one_for_all_of_ipv4_spares_ipv6` |
| custody-29 | closed | [a phone's socket could outlive the shutter](custody-29-socket-outlives-the-shutter.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-30 | closed | [`status` counted a stopped relay of 0.3.0 as delivering](custody-30-status-counts-stopped-relays.md) | `test_status_knows_that_a_newer_revocation_stops_relays_of_0_3_0` |
| custody-31 | closed | [a relay whose disk was stuck was never replaced](custody-31-stuck-disk-not-replaced.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-32 | closed | [a seized relay could hide papers from a phone for good](custody-32-seized-relay-hides-papers.md) | `the_directory_is_fetched_again_once_any_relay_is_revoked` |
| custody-39 | closed | [a relay's slow link holds others' sends up for over a second](custody-39-slow-link-at-peak.md) | `a_slow_link_under_that_load_costs_others_under_a_second` |
| custody-40 | closed | [after a write-off, one old disk delivered a cancelled bundle](custody-40-write-off-revives-cancelled-bundle.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-41 | closed | [under the package's unit, every restart of a relay counted as a reboot](custody-41-unit-hid-the-boot-id.md) | `hosts::the_units_have_users_of_their_own_and_can_read_the_boot_id` |
| custody-42 | closed | [one relay removed the witness files of others that were running](custody-42-live-witness-removed.md) | `witness_file::only_a_file_that_is_old_and_has_no_owner_is_litter` |
| custody-43 | closed | [an old disk beside an empty one delivered a cancelled bundle](custody-43-empty-disk-vouched-for-cancellations.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-44 | closed | [a clean stop dropped the end of an upload](custody-44-stop-dropped-chunks.md) | `admission::a_relay_that_is_stopped_first_saves_the_chunks_that_have_just_come` |
| custody-45 | closed | [an accept waited for a dead relay in the forwarder's own zone](custody-45-slow-to-suspect-a-neighbour.md) | `a_new_link_to_a_dead_custodian_in_the_same_zone_is_soon_suspected` |
| custody-46 | closed | [ending the rules of many missions stalled the authority](custody-46-rules-in-one-entry.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-47 | closed | [ending the rule of one huge mission stalled the authority](custody-47-one-huge-rule.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-48 | closed | [a next phone's mail passed a parcel that the recipient had dropped for a moment](custody-48-dropped-parcel-passed-by-next-phone.md) | `a_next_phones_mail_waits_while_the_earlier_ones_waits_for_the_clock` |
| custody-49 | closed | [a relay that was back from a second host delivered a cancelled bundle](custody-49-witness-vouched-for-cancellations.md) | [test_strain](../../regressions/tests/test_strain.py) |
| custody-50 | closed | [full disks stopped the authority, and with it all deliveries](custody-50-full-disks-stopped-the-authority.md) | [test_strain](../../regressions/tests/test_strain.py) |
| custody-51 | closed | [an expired bundle stayed *unknown* after its custodians were back](custody-51-unknown-after-custodians-return.md) | [test_strain](../../regressions/tests/test_strain.py) |
| custody-52 | closed | [repair fetched a shared body again for each partition](custody-52-shared-body-for-each-partition.md) | [test_strain](../../regressions/tests/test_strain.py) |
| custody-53 | closed | [a comparison goes through all of an edge's receipts in one turn](custody-53-an-edges-receipts-in-one-turn.md) | `a_comparison_of_many_receipts_goes_in_parts_that_each_fit_one_slice` |
| custody-54 | closed | [a wipe spared six small tables](custody-54-wipe-spared-some-records.md) | `deleting_all_spares_no_table` |
| custody-59 | closed | [a relay whose name had gone to another could not be written off](custody-59-two-relays-of-one-name.md) | [test_custody](../../regressions/tests/test_custody.py) |
| custody-60 | closed | [a relay whose disk hung stopped the repair that replaced it](custody-60-hung-disk-stopped-its-own-repair.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-61 | closed | [a mission's waiting orders fitted on no disk](custody-61-shared-orders-fit-no-disk.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-62 | closed | [a sender stayed with a relay whose disk hung](custody-62-sender-stayed-with-a-hung-disk.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-63 | closed | [a relay that filled while it ran was never relieved](custody-63-filled-relay-never-relieved.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-64 | closed | [with no fault, bundles that expired unread ended as *unknown*](custody-64-expired-unread-ended-as-unknown.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-65 | closed | [one large bundle broke slow links between zones](custody-65-large-bundle-broke-slow-links.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-70 | closed | [an authority node with a full disk could not start after a torn write](custody-70-torn-log-on-a-full-disk.md) | [test_strain](../../regressions/tests/test_strain.py) |
| custody-71 | closed | [a disk that suddenly turns slow is taken for hung](custody-71-slow-disk-taken-for-hung.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-80 | **open** | [new mail waits for a dead relay, beside one that lacks data](custody-80-new-mail-waits-for-a-dead-relay.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| custody-81 | closed | [a text waits behind another's large bundle on slow links between zones](custody-81-text-waits-behind-a-large-bundle.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| custody-82 | closed | [a restored sender's branches change places after two disks are refilled by repeats](custody-82-branches-misordered-after-two-refills.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| custody-90 | closed | No file of its own | [test_late_disks](../../regressions/tests/test_late_disks.py) |
| custody-120 | closed | [new mail waited for a revoked relay for good](custody-120-revoked-relay-is-never-given-up.md) | [test_lost_custodians](../../regressions/tests/test_lost_custodians.py) |
| custody-121 | closed | [beside a disk that hung, a routine restart ended *caught up* for good](custody-121-hung-disk-leaves-no-survivors.md) | [test_lost_custodians](../../regressions/tests/test_lost_custodians.py) |
| custody-122 | closed | [a long upload made a relay hang up on its healthy peers every 30 s](custody-122-summary-behind-chunks.md) | [test_repair](../../regressions/tests/test_repair.py) |
| custody-200 | closed | [A passing read error destroyed accepted mail](custody-200-read-error-is-no-damage.md) | [test_passing_read_error_destroys_mail](../../regressions/tests/relays/test_passing_read_error_destroys_mail.py) |
| custody-201 | closed | [Full disks spent their reserve, and stopped deliveries and revocations](custody-201-full-disks-reserve.md) | [test_cleaning_gives_a_full_disks_reserve_away](../../regressions/tests/relays/test_cleaning_gives_a_full_disks_reserve_away.py), [test_expiring_mail_spends_a_full_disks_reserve](../../regressions/tests/relays/test_expiring_mail_spends_a_full_disks_reserve.py) |
| custody-202 | closed | [Full relays released nothing after a restart](custody-202-full-relays-release-nothing.md) | [test_full_relays_release_nothing_after_a_restart](../../regressions/tests/relays/test_full_relays_release_nothing_after_a_restart.py) |
| custody-203 | closed | [A returning relay sent a cancelled file for ever](custody-203-repair-sends-a-cancelled-file.md) | [test_cancelled_file_keeps_a_relay_from_handing_off](../../regressions/tests/relays/test_cancelled_file_keeps_a_relay_from_handing_off.py), [test_repair_loops_on_a_cancelled_file](../../regressions/tests/relays/test_repair_loops_on_a_cancelled_file.py) |
| custody-204 | closed | [Later revocations put an erasure off](custody-204-erasure-put-off.md) | [test_later_revocations_put_an_erasure_off](../../regressions/tests/relays/test_later_revocations_put_an_erasure_off.py) |
| custody-205 | closed | [One bad block left a whole segment unerased](custody-205-bad-block-ends-a-wipe.md) | [test_one_bad_block_leaves_a_revoked_phones_mail_unerased](../../regressions/tests/relays/test_one_bad_block_leaves_a_revoked_phones_mail_unerased.py) |
| custody-206 | closed | [relays with read-only folders accepted mail that vanished](custody-206-unwritable-folders.md) | [test_relays_with_unwritable_folders_accept_mail_that_vanishes](../../regressions/tests/relays/test_relays_with_unwritable_folders_accept_mail_that_vanishes.py) |
| custody-207 | closed | [a report left out a read bundle of a restored sender](custody-207-report-omits-a-folded-bundle.md) | [test_report_omits_a_read_bundle_of_a_restored_sender](../../regressions/tests/relays/test_report_omits_a_read_bundle_of_a_restored_sender.py) |
| custody-208 | closed | [`status` was well while no relay had a certificate](custody-208-status-well-with-no-certificate.md) | [test_status_is_well_while_no_relay_has_a_certificate](../../regressions/tests/relays/test_status_is_well_while_no_relay_has_a_certificate.py) |
| custody-209 | closed | [a relay had no signed word for a stolen phone](custody-209-no-signed-word.md) | `a_revoked_phones_custodians_have_its_card_ahead_of_the_revocation` |
| custody-210 | **open** | [incidents on a starved host never ended (open)](custody-210-starved-hosts.md) |  |
| custody-211 | closed | [repair fetched a shared body again, and could miss a receipt](custody-211-repair-repeats-and-misses.md) | `merges_that_run_at_once_bring_it_once_from_each_peer`, `a_receipt_that_comes_between_the_parts_of_a_comparison_is_not_missed` |
| custody-212 | closed | [A forwarder split an upload between two zones](custody-212-upload-split-between-zones.md) | [test_forwarder_splits_an_upload_between_two_zones](../../regressions/tests/relays/test_forwarder_splits_an_upload_between_two_zones.py) |
| custody-213 | closed | [a backlog was refused by each relay in turn](custody-213-backlogs-were-refused.md) | [test_backlog_is_uploaded_to_every_relay_in_turn](../../regressions/tests/relays/test_backlog_is_uploaded_to_every_relay_in_turn.py), [test_forwarder_drops_uploads_in_silence](../../regressions/tests/relays/test_forwarder_drops_uploads_in_silence.py) |
| custody-214 | **open** | No file of its own | [test_relays_restarted_in_an_authority_outage_accept_nothing](../../regressions/tests/relays/test_relays_restarted_in_an_authority_outage_accept_nothing.py) |
| custody-215 | **open** | [with a zone down, a relay whose every disk operation takes 3 s holds mail up for over a minute](custody-215-crawling-relay.md) | `nor_does_one_whose_every_operation_is_slow` |
| custody-216 | **open** | [a store that runs out of spare files drops an upload's chunks](custody-216-tiny-segments-drop-chunks.md) | `relays_with_tiny_segments_waste_nothing_of_thin_links` |
| custody-220 | closed | [one `Watch` held a relay until its timer killed it](custody-220-one-watch-kills-a-relay.md) | [test_one_watch_frame_kills_a_relay](../../regressions/tests/relays/test_one_watch_frame_kills_a_relay.py) |
| custody-221 | closed | [numbers that were far apart cost relays their leases](custody-221-sparse-numbers.md) | [test_sparse_numbers_cost_relays_their_leases](../../regressions/tests/relays/test_sparse_numbers_cost_relays_their_leases.py) |
| custody-222 | closed | [one phone's malformed upload ended links between relays](custody-222-odd-upload-cuts-relays-apart.md) | [test_one_phones_odd_upload_cuts_the_relays_apart](../../regressions/tests/relays/test_one_phones_odd_upload_cuts_the_relays_apart.py) |
| custody-223 | closed | [backlogs of small bundles held an urgent order up](custody-223-backlogs-of-small-bundles.md) | [test_backlogs_of_small_bundles_hold_up_urgent_orders](../../regressions/tests/relays/test_backlogs_of_small_bundles_hold_up_urgent_orders.py) |
| custody-224 | closed | [a phone that asked and never read filled a relay's memory](custody-224-unread-rewinds.md) | [test_unread_rewinds_fill_a_relays_memory](../../regressions/tests/relays/test_unread_rewinds_fill_a_relays_memory.py) |
| custody-225 | closed | [two odd envelopes kept a phone from hearing *caught up*](custody-225-two-envelopes-keep-a-phone-delayed.md) | [test_two_envelopes_keep_a_phone_from_ever_catching_up](../../regressions/tests/relays/test_two_envelopes_keep_a_phone_from_ever_catching_up.py) |
| custody-226 | closed | [old cancellations crossed the zones at each reconnect](custody-226-old-cancellations-at-each-reconnect.md) | [test_old_cancellations_cross_zones_at_every_reconnect](../../regressions/tests/relays/test_old_cancellations_cross_zones_at_every_reconnect.py) |
| custody-227 | closed | [phones took the places of a relay's peers](custody-227-phones-take-peers-places.md) | [test_phones_at_the_limit_of_open_files_shut_peers_out](../../regressions/tests/relays/test_phones_at_the_limit_of_open_files_shut_peers_out.py) |
| custody-228 | closed | [a relay that kept restarting was never replaced](custody-228-relay-that-keeps-restarting.md) | [test_relay_whose_syncs_fail_is_never_replaced](../../regressions/tests/relays/test_relay_whose_syncs_fail_is_never_replaced.py) |
| custody-229 | **open** | [a faulty sender's numbers delayed its recipient's other mail](custody-229-dropped-parcels-were-checked.md) | [test_sparse_numbers_cost_relays_their_leases](../../regressions/tests/relays/test_sparse_numbers_cost_relays_their_leases.py) |
| custody-230 | closed | [a bad block in an index left all of its segment unerased](custody-230-bad-index-keeps-a-segment-unerased.md) | [test_bad_block_in_an_index_leaves_its_mail_unerased](../../regressions/tests/relays/test_bad_block_in_an_index_leaves_its_mail_unerased.py) |
| custody-231 | closed | [one `Watch` held a relay again, through the files that a phone awaits](custody-231-one-watch-of-awaited-files.md) | `a_frame_that_names_an_edge_again_and_again_goes_through_its_slips_once` |
| custody-233 | closed | [`status` counted on relays that could not read](custody-233-status-counts-on-unreadable-relays.md) | [test_file_that_stays_unreadable](../../regressions/tests/relays/test_file_that_stays_unreadable.py) |
| custody-234 | closed | [mail in a file that stayed unreadable was not fetched again](custody-234-unreadable-file-is-never-refilled.md) | [test_file_that_stays_unreadable](../../regressions/tests/relays/test_file_that_stays_unreadable.py) |
| custody-471 | closed | [a relay with a full system disk does not start after its upgrade](custody-471-upgrade-with-a-full-system-disk.md) | [test_upgrade_with_a_full_system_disk](../../regressions/tests/relays/test_upgrade_with_a_full_system_disk.py) |
| custody-500 | closed | [one offline phone stops its sender's larger mail to everyone else](custody-500-one-offline-phone-stops-mail-to-others.md) | [test_one_offline_phone_stops_its_senders_mail_to_others](../../regressions/tests/relays/test_one_offline_phone_stops_its_senders_mail_to_others.py) |
| custody-501 | closed | [one sender's files and texts stop everyone else's files](custody-501-one-sender-stops-all-files.md) | [test_one_sender_takes_the_room_of_all_others](../../regressions/tests/relays/test_one_sender_takes_the_room_of_all_others.py) |
| custody-502 | closed | [one sender's short queues stop everyone else's long bundles](custody-502-short-queues-pass-the-share.md) | [test_one_sender_takes_the_room_of_all_others](../../regressions/tests/relays/test_one_sender_takes_the_room_of_all_others.py) |
| custody-580 | **open** | [thinly spread space does not come back in ten minutes (open)](custody-580-thinly-spread-space.md) | `a_scattered_third_comes_back_in_ten_minutes_for_two_bytes_written_a_byte`, `the_space_of_a_scattered_fifth_that_was_collected_comes_back_in_ten_minutes` |
| custody-581 | closed | [receipts in a file that stayed unreadable were not fetched again](custody-581-unreadable-receipts.md) | `receipts_that_stay_unreadable_are_fetched_from_a_peer` |
| custody-582 | **open** | [forwarded backlogs could be refused, and uploaded again](custody-582-forwarded-backlogs-are-refused.md) | `nor_is_anything_refused_that_another_relay_forwards` |
| custody-601 | closed | [cancelled payloads kept their space and their sender's share](custody-601-cancelled-payloads-stay.md) | `a_cancelled_payload_leaves_its_senders_share_for_good_and_its_neighbours_stay` |
| custody-602 | closed | [a restart charged freed chunks to their sender](custody-602-restart-charges-freed-chunks.md) | `a_restart_charges_nobody_for_chunks_that_were_freed` |
| custody-608 | closed | [`status` missed a certificate for another host](custody-608-certificate-for-another-host.md) | [test_status_misses_a_certificate_for_another_host](../../regressions/tests/relays/test_status_misses_a_certificate_for_another_host.py) |
| custody-620 | closed | [an absent phone's files left no room for its orders](custody-620-files-leave-no-room-for-orders.md) | `orders_pile_up_beside_their_recipients_files_when_others_have_sent_as_much` |
| custody-623 | closed | [a piece that came after its file's cancellation outlasted merges](custody-623-late-pieces-stay.md) | `a_piece_that_comes_after_its_cancellation_goes_at_its_relays_next_merge` |
| custody-692 | closed | [some cancelled payloads kept their space](custody-692-fence-without-a-position.md) | [test_standbys_cancellation_leaves_the_primarys_payload](../../regressions/tests/relays/test_standbys_cancellation_leaves_the_primarys_payload.py) |
| custody-712 | closed | [a standby's repeat destroys an accepted order](custody-712-takeover-destroys-a-held-order.md) | [test_takeover_destroys_a_held_order](../../regressions/tests/devices/test_takeover_destroys_a_held_order.py) |
| custody-830 | closed | [a restored sender's header hides an accepted order](custody-830-repeats-header-hides-an-accepted-order.md) | [test_restored_sender_hides_an_accepted_order](../../regressions/tests/devices/test_restored_sender_hides_an_accepted_order.py) |
| custody-851 | closed | [a standby's cancellation left the primary's payload at the relays](custody-851-standbys-cancellation-keeps-a-payload.md) | [test_standbys_cancellation_leaves_the_primarys_payload](../../regressions/tests/relays/test_standbys_cancellation_leaves_the_primarys_payload.py) |
| custody-902 | closed | [an order's header goes out while only an unheard custodian has the accepted order](custody-902-header-passes-an-unheard-custodian.md) | `a_header_waits_for_the_only_custodian_that_may_have_its_order` |
| custody-903 | **open** | [an order or a header that a relay on 0.6.0 has stored or copied has no ground](custody-903-orders-stored-without-a-ground.md) |  |
| custody-970 | closed | [an accept beside a slow link took over a second](custody-970-slow-accept-beside-a-slow-link.md) | `a_slow_link_under_that_load_costs_others_under_a_second` |
| custody-1020 | **open** | [far past capacity, some live mail waits with the backlogs (open)](custody-1020-live-mail-waits-in-deep-overload.md) |  |
| custody-1040 | closed | [Phones waited for a dead relay when one survivor was cut from the authority and the other restarted](custody-1040-stale-survivor-did-not-pair.md) | [test_phones_wait_though_running_relays_have_their_mail](../../regressions/tests/relays/test_phones_wait_though_running_relays_have_their_mail.py) |
| custody-1041 | closed | [Phones waited for a relay that died while another was refilling its disk](custody-1041-death-during-a-refill.md) | [test_phones_wait_though_running_relays_have_their_mail](../../regressions/tests/relays/test_phones_wait_though_running_relays_have_their_mail.py) |
| custody-1042 | closed | [A second death within a minute of the first stopped accepts for 11 s](custody-1042-second-death-stopped-accepts.md) | [test_phones_wait_though_running_relays_have_their_mail](../../regressions/tests/relays/test_phones_wait_though_running_relays_have_their_mail.py) |
| custody-1060 | closed | [a relay that is cut from the authority goes stale, though its peers reach both](custody-1060-relay-cut-from-the-authority.md) | [test_relay_cut_from_the_authority_goes_through_a_peer](../../regressions/tests/relays/test_relay_cut_from_the_authority_goes_through_a_peer.py) |
| custody-1220 | closed | [a slow relay never served a phone that returned slowly](custody-1220-a-slowly-returning-phone-is-never-served.md) | `a_phone_that_can_reach_no_other_custodian_is_served_however_slowly_it_dials` |
| custody-1221 | closed | [a drain lost its place when its phone's other link was sent on](custody-1221-a-drain-loses-its-place.md) | `a_drain_keeps_its_place_when_its_phones_other_link_is_sent_on` |
| custody-1230 | closed | [the spread first placement puts the incident's faults on common mailboxes](custody-1230-spread-placement-forces-waits.md) |  |
| custody-1231 | closed | [a resting heir was asked for old receipts, and held up wake calls](custody-1231-resting-heir-is-relied-on.md) | `heirs::a_sender_that_asks_an_heir_hears_of_earlier_deliveries`, `heirs::nobody_waits_for_an_heir_to_wake_a_phone` |
| custody-1340 | closed | [five needless waits that one seed of each course had hidden](custody-1340-waits-that-one-seed-hid.md) | `incident::no_course_of_faults_that_forces_no_wait_costs_a_phone_over_a_moment` |
| custody-1380 | **open** | [in the incident, phones wait for a relay that has just inherited their mailboxes (open)](custody-1380-heirs-in-the-incident.md) |  |
| custody-1381 | **open** | [on one machine, the incident has a tail of seconds late in its minute (open)](custody-1381-a-late-tail-on-one-machine.md) |  |
| custody-1601 | closed | [a new custodian kept a phone waiting, with no word](custody-1601-newcomer-keeps-a-phone-waiting.md) | `a_newcomer_that_may_hand_nothing_over_yet_tells_the_phone_that_it_is_delayed` |
| custody-1660 | closed | [a phone that knew only former custodians waited for minutes behind the thieves](custody-1660-all-custodians-are-former-ones.md) | `a_former_custodian_shows_a_caller_the_way_ahead_of_strangers`, `a_dropped_card_names_its_caller_only_for_a_partition_elsewhere_and_until_a_retirement` |
| custody-1680 | **open** | [a relay's crash just after another's death keeps phones *delayed*, though its disk is intact (open)](custody-1680-a-crash-beside-a-death-delays-phones.md) | [test_lost_custodians](../../regressions/tests/test_lost_custodians.py) |
| custody-1760 | **open** | [a stall of under 0.5 s can trip the timer of an expiry (open)](custody-1760-a-stall-under-half-a-second-trips-the-timer.md) | `a_relay_can_stall_for_four_tenths_of_a_second_whenever_a_bundle_expires_in_its_socket`, `STALL_SURVIVED` |
| file-1 | closed | [a leaving destroyed the accepted file of a held order](file-1-leaving-destroys-a-held-file.md) | [test_leaving_destroys_the_accepted_file_of_a_held_order](../../regressions/tests/files/test_leaving_destroys_the_accepted_file_of_a_held_order.py) |
| file-2 | closed | [a barred cancellation destroyed the file](file-2-barred-cancellation-destroys-the-file.md) | [test_barred_cancellation_still_destroys_the_file](../../regressions/tests/files/test_barred_cancellation_still_destroys_the_file.py) |
| file-3 | closed | [`quarantine discard` destroyed a released file](file-3-discard-destroys-a-released-file.md) | [test_discard_destroys_a_released_file](../../regressions/tests/files/test_discard_destroys_a_released_file.py) |
| file-4 | closed | [lists, previews and `why` said that nothing waited where a file did](file-4-counts-leave-out-files.md) | [test_previews_count_no_waiting_file](../../regressions/tests/files/test_previews_count_no_waiting_file.py), [test_quarantine_list_leaves_out_waiting_files](../../regressions/tests/files/test_quarantine_list_leaves_out_waiting_files.py) |
| file-5 | closed | [a file that would not come stayed *coming*](file-5-file-stays-coming.md) | [test_broken_phones_half_sent_file_stays_coming](../../regressions/tests/files/test_broken_phones_half_sent_file_stays_coming.py), [test_discarded_file_is_called_coming](../../regressions/tests/files/test_discarded_file_is_called_coming.py), [test_file_still_in_quarantine_is_called_coming](../../regressions/tests/files/test_file_still_in_quarantine_is_called_coming.py), [test_restored_senders_unsent_file_stays_coming](../../regressions/tests/files/test_restored_senders_unsent_file_stays_coming.py) |
| file-6 | closed | [a file of which nothing came kept its room](file-6-stalled-file-keeps-its-room.md) | [test_file_that_does_not_come_takes_the_room_of_others](../../regressions/tests/files/test_file_that_does_not_come_takes_the_room_of_others.py) |
| file-7 | closed | [files for offline phones stopped their sender's urgent order](file-7-files-use-up-the-share.md) | [test_waiting_files_stop_an_urgent_order](../../regressions/tests/files/test_waiting_files_stop_an_urgent_order.py) |
| file-8 | closed | [one file that could not be saved ended every later `recv --save`](file-8-unsaved-file-stops-all-mail.md) | [test_unsaved_file_stops_all_mail](../../regressions/tests/files/test_unsaved_file_stops_all_mail.py) |
| file-9 | closed | [a server that stayed connected through the upgrade got no files](file-9-connected-server-gets-no-files.md) | `a_word_on_formats_is_repeated_until_the_card_shows_it` |
| file-10 | closed | [a file arrived cut short, or with its wrapping, as *delivered*](file-10-what-arrives-is-not-the-file.md) | [test_form_upload_garbles_the_file](../../regressions/tests/files/test_form_upload_garbles_the_file.py), [test_rewritten_file_is_sent_cut_short](../../regressions/tests/files/test_rewritten_file_is_sent_cut_short.py) |
| file-11 | closed | [A repeat with a file was called unsent](file-11-repeat-with-a-file-is-refused.md) | [test_repeat_with_a_file_is_called_unsent](../../regressions/tests/files/test_repeat_with_a_file_is_called_unsent.py), [test_repeat_with_a_file_is_refused_as_disk_full](../../regressions/tests/files/test_repeat_with_a_file_is_refused_as_disk_full.py) |
| file-12 | closed | [a takeover or a restore lost an uncollected file](file-12-restore-loses-an-uncollected-file.md) | [test_restored_recipient_never_gets_an_uncollected_file](../../regressions/tests/files/test_restored_recipient_never_gets_an_uncollected_file.py), [test_takeover_loses_the_file_of_a_confirmed_report](../../regressions/tests/files/test_takeover_loses_the_file_of_a_confirmed_report.py) |
| file-13 | closed | [a file over its edge's share never reached a gateway](file-13-large-file-never-reaches-a-gateway.md) | [test_large_file_never_reaches_a_gateway](../../regressions/tests/files/test_large_file_never_reaches_a_gateway.py), [test_unsent_file_keeps_back_a_gateways_receipts](../../regressions/tests/files/test_unsent_file_keeps_back_a_gateways_receipts.py) |
| file-14 | closed | [a slow upload was erased while it was written](file-14-slow-upload-is-erased.md) | [test_slow_upload_is_erased_as_it_is_written](../../regressions/tests/files/test_slow_upload_is_erased_as_it_is_written.py) |
| file-15 | closed | [one upload's failed sync was forgotten for another](file-15-failed-sync-is-forgotten.md) | [test_failed_sync_is_forgotten_for_a_second_upload](../../regressions/tests/files/test_failed_sync_is_forgotten_for_a_second_upload.py) |
| file-16 | closed | [no file was accepted while the authority was out](file-16-no-file-in-an-outage.md) | [test_file_is_not_accepted_in_an_authority_outage](../../regressions/tests/files/test_file_is_not_accepted_in_an_authority_outage.py) |
| file-17 | closed | [`recv` into a pipe erased a file's outcome unconfirmed, and printed `caught_up` before its files](file-17-pipe-erases-a-files-end.md) | [test_pipe_erases_the_end_of_a_sent_file](../../regressions/tests/files/test_pipe_erases_the_end_of_a_sent_file.py), [test_recv_says_caught_up_before_its_files](../../regressions/tests/files/test_recv_says_caught_up_before_its_files.py) |
| file-18 | closed | [a restored sender called a cancelled file accepted](file-18-forgotten-cancellation.md) | [test_restored_sender_calls_a_cancelled_file_accepted](../../regressions/tests/files/test_restored_sender_calls_a_cancelled_file_accepted.py) |
| file-19 | closed | [files filled an old application's store, and joiners passed their limit](file-19-unhandled-files-fill-the-store.md) | [test_unhandled_files_fill_an_old_applications_store](../../regressions/tests/files/test_unhandled_files_fill_an_old_applications_store.py) |
| file-20 | closed | [a name of 250 to 255 bytes could not be saved](file-20-long-name-cannot-be-saved.md) | [test_file_cannot_be_saved_under_a_long_name](../../regressions/tests/files/test_file_cannot_be_saved_under_a_long_name.py) |
| file-21 | closed | [a sender destroyed its own file after a cut between zones](file-21-receipt-taken-for-acceptance.md) | [test_file_that_nobody_lost_ends_as_damaged](../../regressions/tests/files/test_file_that_nobody_lost_ends_as_damaged.py) |
| file-22 | closed | [a half-sent file stays *coming* until its restored sender writes again](file-22-restored-sender-that-stays-silent.md) | [test_restored_senders_unsent_file_stays_coming](../../regressions/tests/files/test_restored_senders_unsent_file_stays_coming.py) |
| file-30 | closed | [a slip passed a closed gate](file-30-slip-passes-a-closed-gate.md) | [test_slip_passes_a_closed_gate](../../regressions/tests/files/test_slip_passes_a_closed_gate.py) |
| file-31 | closed | [a gateway signed for a report though its slips were refused](file-31-gateway-signs-though-slips-are-refused.md) |  |
| file-32 | closed | [`recv --save` into a pipe signs for a file that its reader has not confirmed](file-32-pipe-signs-for-an-unconfirmed-file.md) | [test_pipe_signs_for_an_unconfirmed_file](../../regressions/tests/files/test_pipe_signs_for_an_unconfirmed_file.py) |
| file-33 | closed | [a release just behind a discard says *committed*](file-33-release-behind-a-discard.md) | [test_release_behind_a_discard_says_committed](../../regressions/tests/files/test_release_behind_a_discard_says_committed.py) |
| file-34 | closed | [many senders' files stop another's urgent order](file-34-many-senders-files-fill-the-room.md) | [test_many_senders_files_stop_an_urgent_order](../../regressions/tests/files/test_many_senders_files_stop_an_urgent_order.py) |
| file-40 | closed | No file of its own | [test_several_senders_files_keep_a_long_order_out](../../regressions/tests/files/test_several_senders_files_keep_a_long_order_out.py) |
| file-41 | closed | [while a custodian is down, a cancelled bundle's file is not fenced](file-41-cancelled-file-waits-for-a-relay.md) | [test_cancelled_file_stays_while_a_relay_is_down](../../regressions/tests/files/test_cancelled_file_stays_while_a_relay_is_down.py) |
| file-310 | closed | [`recv --save` ends well without a late bundle's file](file-310-caught-up-without-a-late-file.md) | [test_recv_says_caught_up_without_a_late_file](../../regressions/tests/files/test_recv_says_caught_up_without_a_late_file.py) |
| file-311 | closed | [`wipe` counts no files](file-311-wipe-counts-no-files.md) | [test_wipe_counts_no_files](../../regressions/tests/files/test_wipe_counts_no_files.py) |
| file-340 | closed | [a sender that was rolled back with its memory never heard of its half-sent file](file-340-rolled-back-sender-is-not-told.md) | `a_sender_hears_of_an_awaited_file_unless_its_last_piece_is_there` |
| file-341 | closed | [across rollbacks a file stayed *coming*, ended wrongly, or had no end](file-341-files-across-rollbacks.md) | `a_sender_hears_of_an_awaited_file_though_its_link_has_first_cancelled_something`, `a_file_whose_receipt_is_lost_with_its_pieces_is_not_called_damaged`, `a_slip_says_if_a_leaving_has_stopped_its_file`, `a_restored_recipient_signs_off_a_forgotten_file_that_a_leaving_has_stopped` |
| file-390 | closed | [after a release, a slip passed while its file still waited](file-390-slip-passes-before-its-file.md) | `no_release_shows_a_slip_unless_it_frees_the_file` |
| file-391 | closed | [a restore between a bundle's fence and its file's left the file *accepted*](file-391-restore-between-two-fences.md) | `a_file_is_fenced_with_its_bundle_so_a_sender_that_forgets_the_request_hears_of_it` |
| file-392 | closed | [a revoked phone's half-sent file stayed `held` until it expired](file-392-revoked-senders-half-file-stays-held.md) | [test_broken_phones_half_sent_file_stays_coming](../../regressions/tests/files/test_broken_phones_half_sent_file_stays_coming.py) |
| file-400 | closed | [`recv --follow --timeout --save` ended well without a file](file-400-following-recv-ends-well.md) | [test_following_recv_ends_well_without_a_file](../../regressions/tests/files/test_following_recv_ends_well_without_a_file.py) |
| file-410 | closed | [an application that kept its files got no more](file-410-kept-files-stop-the-next.md) | [test_application_that_keeps_its_files_gets_no_more](../../regressions/tests/files/test_application_that_keeps_its_files_gets_no_more.py) |
| file-411 | closed | [a standby that stayed connected left a file *coming*](file-411-lasting-link-searches-once.md) | [test_standby_that_stays_connected_leaves_a_file_coming](../../regressions/tests/files/test_standby_that_stays_connected_leaves_a_file_coming.py) |
| file-412 | closed | [one small disk stopped everyone's files](file-412-one-small-disk-stops-all-files.md) | [test_one_small_disk_stops_all_files](../../regressions/tests/files/test_one_small_disk_stops_all_files.py) |
| file-413 | closed | [a sync stops at 32 MiB of files until the application has asked about them](file-413-first-sync-stops-at-32-mib.md) | [test_application_that_keeps_its_files_gets_no_more](../../regressions/tests/files/test_application_that_keeps_its_files_gets_no_more.py) |
| file-414 | closed | [a look at a standby ended the primary's half-sent file](file-414-look-at-a-standby-ends-a-file.md) | [test_standby_that_stays_connected_leaves_a_file_coming](../../regressions/tests/files/test_standby_that_stays_connected_leaves_a_file_coming.py) |
| file-415 | closed | [a file that just fitted was refused for good](file-415-file-that-fits-is-refused.md) | [test_large_file_never_reaches_a_gateway](../../regressions/tests/files/test_large_file_never_reaches_a_gateway.py) |
| file-510 | closed | [1,024 files that do not come keep all others from a server](file-510-stalled-files-keep-all-others-out.md) | [test_stalled_files_keep_all_others_from_a_server](../../regressions/tests/files/test_stalled_files_keep_all_others_from_a_server.py) |
| file-511 | closed | [one sender's files for a gateway end each other as `over_limit`](file-511-one-senders-films-refuse-each-other.md) | [test_large_file_never_reaches_a_gateway](../../regressions/tests/files/test_large_file_never_reaches_a_gateway.py), [test_one_senders_films_refuse_each_other](../../regressions/tests/files/test_one_senders_films_refuse_each_other.py) |
| file-512 | closed | [a standby never tells that a file will not come](file-512-standby-never-tells-a-files-end.md) | [test_standby_never_tells_that_a_file_will_not_come](../../regressions/tests/files/test_standby_never_tells_that_a_file_will_not_come.py) |
| file-513 | closed | [a forgotten upload keeps its room](file-513-forgotten-upload-keeps-its-room.md) | [test_forgotten_upload_keeps_its_room](../../regressions/tests/files/test_forgotten_upload_keeps_its_room.py) |
| file-514 | closed | [`recv` without `--save` hides an unconfirmed `file` line](file-514-plain-recv-hides-a-file-line.md) | [test_plain_recv_hides_an_unconfirmed_file_line](../../regressions/tests/files/test_plain_recv_hides_an_unconfirmed_file_line.py) |
| file-515 | closed | [a restored phone on a slow link never finds its files](file-515-slow-link-finds-no-slips.md) | [test_restored_phone_on_a_slow_link_never_finds_its_files](../../regressions/tests/files/test_restored_phone_on_a_slow_link_never_finds_its_files.py) |
| file-516 | closed | [slips fill a slow uplink without end](file-516-slips-fill-a-slow-uplink.md) | [test_slips_fill_a_slow_uplink](../../regressions/tests/files/test_slips_fill_a_slow_uplink.py) |
| file-570 | closed | [a restored phone could miss a file whose slip no disk had synced](file-570-slip-lost-before-its-sync.md) | [test_receipt_outlives_its_slips](../../regressions/tests/files/test_receipt_outlives_its_slips.py) |
| file-571 | closed | [files that relays could never hold for a gateway still waited](file-571-whole-files-wait-unrefused.md) | `test_the_gateway_declines_it_for_a_sender_on_the_last_release`, `a_gateway_says_once_that_it_takes_a_file_whole_of_which_another_process_has_read`, `a_file_is_refused_for_good_once_a_later_slip_says_that_it_is_taken_whole`, `of_two_gateways_files_that_leave_each_other_no_room_one_is_refused_for_good` |
| file-572 | closed | [on a full disk, `recv --save` into a pipe signed for a file at once](file-572-pipe-signs-on-a-full-disk.md) | [test_pipe_signs_on_a_full_disk](../../regressions/tests/files/test_pipe_signs_on_a_full_disk.py) |
| file-573 | closed | [a backup that was written over its store left a half-sent file *coming*](file-573-restore-in-place-does-not-show.md) | `a_backup_that_is_written_over_its_store_shows_as_a_copy`, `a_restored_sender_ends_its_half_sent_file_on_any_budget` |
| file-590 | closed | [a repeat that names an upload of 0.5.0 is refused](file-590-upload-of-0.5.0-is-unknown-in-a-repeat.md) | `an_upload_that_has_lapsed_serves_only_for_a_repeat` |
| file-591 | closed | [a receipt that had waited for slips also waited for a confirmation](file-591-receipt-waits-for-a-confirmation-after-its-slips.md) | `any_budget_leaves_all_slips_ahead_of_the_receipt_and_gets_to_that` |
| file-650 | closed | [held files that take turns were called `coming` at each turn](file-650-held-files-flap-at-each-turn.md) | [test_held_files_that_take_turns_flap](../../regressions/tests/files/test_held_files_that_take_turns_flap.py) |
| file-651 | closed | [a sender on 0.5.0 kept trying until its refused file was removed](file-651-unremoved-end-keeps-an-old-sender-trying.md) | `test_a_sender_on_the_last_release_is_told_though_the_file_is_not_removed`, `a_file_over_the_limit_is_declined_at_once_but_its_slip_stays_until_it_is_removed` |
| file-680 | closed | [a gateway erased its own uploads once its lock file was deleted](file-680-deleted-lock-erases-every-upload.md) | [test_deleted_lock_erases_every_upload](../../regressions/tests/files/test_deleted_lock_erases_every_upload.py) |
| file-681 | closed | [slips that got no answer took each byte budget](file-681-unanswered-slips-take-each-budget.md) | [test_unanswered_slips_keep_mail_out](../../regressions/tests/files/test_unanswered_slips_keep_mail_out.py) |
| file-682 | closed | [short calls on a slow link never got past the slips](file-682-short-calls-never-pass-the-slips.md) | [test_unanswered_slips_keep_mail_out](../../regressions/tests/files/test_unanswered_slips_keep_mail_out.py) |
| file-700 | closed | [the last of several large files waited for a consumer that the scene lacked](file-700-last-of-rival-files-waits.md) | [test_large_file_never_reaches_a_gateway](../../regressions/tests/files/test_large_file_never_reaches_a_gateway.py) |
| file-711 | closed | [a change of lead stops the file of an accepted order](file-711-change-of-lead-stops-an-orders-file.md) | [test_change_of_lead_stops_an_accepted_orders_file](../../regressions/tests/files/test_change_of_lead_stops_an_accepted_orders_file.py) |
| file-716 | closed | [a restored sender on a byte budget ends one lost file for each search](file-716-one-lost-file-for-each-search.md) | [test_restored_sender_on_a_budget_ends_one_file](../../regressions/tests/files/test_restored_sender_on_a_budget_ends_one_file.py) |
| file-720 | closed | [a file that a device awaited under 0.5.0 had no slip](file-720-no-slip-for-a-file-from-before-the-update.md) | [test_file_read_of_before_the_update_is_lost_in_a_takeover](../../regressions/tests/files/test_file_read_of_before_the_update_is_lost_in_a_takeover.py) |
| file-774 | closed | [beyond 16,384 awaited files, a restore lost the further ones](file-774-files-beyond-the-slips-limit.md) | `no_bundle_is_signed_for_while_its_slips_may_be_beyond_the_relays_limit` |
| file-781 | limit | [a `file` line from 0.5.0 comes again only with its `--save` (open, and beyond a fix)](file-781-line-from-0-5-0-has-no-folder.md) | [test_file_line_from_the_last_release](../../regressions/tests/files/test_file_line_from_the_last_release.py) |
| file-861 | **open** | [pieces that get no answer keep later files from other recipients (open)](file-861-unanswered-recipient-holds-up-files.md) | [test_unanswered_recipient_holds_up_others_files](../../regressions/tests/files/test_unanswered_recipient_holds_up_others_files.py) |
| file-904 | closed | [a file is called *accepted* though its order will not come](file-904-unknown-orders-file-is-called-accepted.md) | `a_file_is_not_called_accepted_while_its_order_is_unknown` |
| file-905 | closed | [an expired file stays *accepted*, and its question gets no answer](file-905-expired-file-asks-in-vain.md) | `a_file_ends_at_its_own_expiry_though_a_backup_could_have_given_it_a_later_one` |
| file-910 | closed | [an order came after a leaving and a return, but its sender had dropped the file](file-910-given-up-orders-file-is-dropped.md) | [test_returned_order_waits_for_a_dropped_file](../../regressions/tests/files/test_returned_order_waits_for_a_dropped_file.py) |
| file-960 | closed | [after the relays had restarted, a file that was too large for a gateway stayed *queued*](file-960-refused-file-is-called-declined.md) | [test_large_file_never_reaches_a_gateway](../../regressions/tests/files/test_large_file_never_reaches_a_gateway.py) |
| file-981 | closed | [a declined file stayed accepted after a restore](file-981-declined-file-stays-accepted.md) |  |
| file-1200 | closed | [a file was called damaged after relays refused it for a leaving](file-1200-damaged-after-a-refusal-for-a-leaving.md) | `a_file_that_relays_have_refused_for_a_leaving_is_not_called_damaged` |
| file-1201 | closed | [a cancelled file stayed accepted after its recipient's restore](file-1201-cancelled-file-stays-accepted.md) | `so_it_does_if_the_file_is_cancelled_meanwhile`, `a_fenced_file_is_not_called_accepted_while_it_waits_for_a_receipt` |
| file-1401 | closed | [`resend` left out a file that a damaged store had lost](file-1401-resend-leaves-out-a-lost-file.md) | `a_rescue_counts_only_the_whole_files_of_an_unsent_bundle` |
| file-1403 | closed | [an unsent bundle could lose its files](file-1403-files-erased-ahead-of-their-unsent-bundle.md) | `a_file_that_ends_ahead_of_its_unconfirmed_bundle_is_kept_for_sending_again` |
| file-1603 | **open** | [an order arrives after a return, and its files do not](file-1603-order-arrives-without-its-files.md) | `a_file_that_relays_have_refused_for_a_leaving_is_not_called_damaged` |
| file-1604 | **open** | [a restored recipient calls a file damaged that it once had](file-1604-damaged-after-two-restores.md) |  |
| http-1 | closed | [the gateway reset a slow but steady reader](http-1-steady-reader-is-reset.md) | [test_event_stream_is_reset_under_a_steady_reader](../../regressions/tests/devices/test_event_stream_is_reset_under_a_steady_reader.py) |
| http-2 | closed | [the event stream was mute behind nginx](http-2-stream-is-mute-behind-nginx.md) | [test_event_stream_is_mute_behind_nginx](../../regressions/tests/devices/test_event_stream_is_mute_behind_nginx.py) |
| http-3 | closed | [a large upload's refusal was lost, and the APIs kept an expired certificate](http-3-lost-refusal-and-old-certificate.md) | [test_gateway_and_admin_api_keep_an_expired_certificate](../../regressions/tests/devices/test_gateway_and_admin_api_keep_an_expired_certificate.py), [test_refusal_of_a_large_upload_is_lost](../../regressions/tests/devices/test_refusal_of_a_large_upload_is_lost.py) |
| http-4 | closed | [the gateway took a token file that every user could read](http-4-readable-token-file.md) | `it_refuses_a_token_file_that_every_user_can_read` |
| http-5 | closed | [the manual's rule for repeats lost files and outcomes](http-5-rule-for-repeats-drops-files.md) | [test_manuals_rule_for_repeats_drops_files_and_outcomes](../../regressions/tests/devices/test_manuals_rule_for_repeats_drops_files_and_outcomes.py) |
| http-6 | closed | [the example dispatcher sent ended orders anew](http-6-example-repeats-ended-orders.md) | [test_example_dispatcher_repeats_ended_orders](../../regressions/tests/devices/test_example_dispatcher_repeats_ended_orders.py) |
| http-7 | closed | [callers that timed out filled the gateway's memory](http-7-abandoned-requests-fill-memory.md) | [test_callers_that_time_out_fill_the_gateways_memory](../../regressions/tests/devices/test_callers_that_time_out_fill_the_gateways_memory.py) |
| http-8 | closed | [`/readyz` said `ready` while relays refused every bundle](http-8-ready-while-refused.md) | [test_gateway_is_ready_while_nothing_is_accepted](../../regressions/tests/devices/test_gateway_is_ready_while_nothing_is_accepted.py) |
| http-400 | closed | [a start without `--tickets` ended the example dispatcher's orders](http-400-forgotten-option-ends-orders.md) | [test_example_dispatcher_repeats_ended_orders](../../regressions/tests/devices/test_example_dispatcher_repeats_ended_orders.py) |
| http-510 | closed | [the upgrade's first step makes a consumer drop reports](http-510-upgrades-first-step-drops-reports.md) | `test_a_prepared_consumer_loses_no_report` |
| http-600 | closed | [the admin API ignored `Idempotency-Key` on most routes](http-600-late-repeat-on-other-routes.md) | `a_late_repeat_under_its_key_changes_nothing_on_any_route` |
| http-690 | closed | [the repeat of a change that still held was refused](http-690-plain-repeat-is-refused.md) | [test_keyed_changes_across_outages](../../regressions/tests/permission/test_keyed_changes_across_outages.py) |
| http-691 | closed | [a keyed revocation failed in the midst of an upgrade](http-691-keyed-revocation-during-an-upgrade.md) | [test_keyed_revocation_in_the_midst_of_an_upgrade](../../regressions/tests/permission/test_keyed_revocation_in_the_midst_of_an_upgrade.py) |
| http-694 | closed | [a keyed change that was answered with 503 is not noted](http-694-unanswered-change-is-not-noted.md) |  |
| http-730 | closed | [a connected gateway went on naming a hold that had ended](http-730-held-outlasts-the-hold.md) | [test_gateway_names_a_hold_that_has_ended](../../regressions/tests/devices/test_gateway_names_a_hold_that_has_ended.py) |
| http-735 | closed | [a start with `--tickets` before failover was on ended the example dispatcher's orders](http-735-early-tickets-end-orders.md) | [test_example_dispatcher_and_a_new_standby](../../regressions/tests/devices/test_example_dispatcher_and_a_new_standby.py) |
| http-736 | closed | [the example dispatcher sent orders twice once it was given `--tickets`](http-736-first-tickets-repeat-orders.md) | [test_example_dispatcher_and_a_new_standby](../../regressions/tests/devices/test_example_dispatcher_and_a_new_standby.py) |
| http-1250 | closed | [the desk's orders crawl on a slow disk](http-1250-desk-orders-crawl-on-a-slow-disk.md) | `waiting_orders_leave_together_and_only_one_is_offered_to_a_failing_gateway`, `a_batch_is_queued_whole_and_in_order_or_not_at_all` |
| http-1261 | closed | [an import's appointments share one operation](http-1261-import-leads-share-one-operation.md) |  |
| http-1361 | **open** | [14 reports did not come in one overloaded run (open)](http-1361-reports-that-did-not-come.md) |  |
| http-1760 | closed | [an order that could not leave let only one answer to an SOS go at each try](http-1760-a-stuck-order-slows-answers-to-an-sos.md) | `an_order_that_cannot_leave_holds_up_no_answer_to_an_sos` |
| http-1761 | closed | [a batch ignored the `Idempotency-Key` header](http-1761-a-batch-ignores-the-header-key.md) | `a_batch_is_queued_whole_and_in_order_or_not_at_all` |
| new-8 | closed | No file of its own | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| node-1 | closed | [secrets from systemd are refused](node-1-credentials-are-refused.md) | [test_secrets_from_systemd_are_refused](../../regressions/tests/relays/test_secrets_from_systemd_are_refused.py) |
| node-2 | closed | [a node does not start behind a floating address](node-2-floating-address.md) | [test_authority_node_does_not_start_behind_a_floating_address](../../regressions/tests/relays/test_authority_node_does_not_start_behind_a_floating_address.py) |
| node-3 | closed | [servers take signals amiss](node-3-signals.md) | [test_servers_take_signals_amiss](../../regressions/tests/relays/test_servers_take_signals_amiss.py) |
| node-4 | closed | [status is well with a chain that phones refuse](node-4-certificates-chain.md) |  |
| permit-1 | closed | [A mission's end needed a live leader](permit-1-ends-that-relays-did-not-know.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-2 | closed | [`grant sync` spared explicit grants](permit-2-sync-spared-explicit-grants.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-3 | closed | [A repeat said done while its first attempt was pending](permit-3-repeats-said-done.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-4 | closed | [`mission set --term` wrote the whole rule](permit-4-term-rewrote-the-rule.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-5 | closed | [A routine renewal followed a mover](permit-5-renewal-followed-a-mover.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-6 | closed | [Imports and syncs acted on an outdated plan](permit-6-planned-then-applied.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-7 | closed | [A release lifted more than it was about](permit-7-release-lifted-too-much.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-8 | closed | [Nothing renewed an earlier phone's grant](permit-8-earlier-phones-grants-lapsed.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-9 | closed | [A suspended membership destroyed orders](permit-9-suspension-destroyed-orders.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-10 | closed | [A resumption lifted other suspensions](permit-10-one-suspension-for-all-causes.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-11 | closed | [A release was taken back by an unrelated leaving](permit-11-release-taken-back.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-12 | closed | [A repeated replacement revoked the new phone](permit-12-repeated-replace.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-13 | closed | [A non-member's leaving destroyed orders unasked](permit-13-non-members-leaving.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-14 | closed | [A mission's key ended outside edges, and could not mend its roster](permit-14-mission-key-and-its-roster.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-15 | closed | [A new phone on a suspended edge missed mail](permit-15-new-phone-on-a-suspended-edge.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-16 | closed | [An order from a phone on 0.2.0 reached a leaver](permit-16-order-from-0-2-0.md) | `names_no_mission` |
| permit-17 | closed | [An outsider's bundle passed for a mission's order](permit-17-outsiders-order.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-18 | closed | [An edge's end was listed 30 days late](permit-18-end-listed-late.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-19 | closed | [The audit missed an invite that was made by id](permit-19-invite-by-id.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-20 | closed | [`--timeout` held for each step](permit-20-timeout-for-each-step.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-21 | closed | [`operator add` could not be repeated](permit-21-operator-add-repeat.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-22 | closed | [Any admin could revoke the root key](permit-22-root-key-revoked.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-23 | closed | [The operator's clock decided what was released](permit-23-operators-clock.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-24 | closed | [A newer command misreported what an older authority did](permit-24-newer-command-older-authority.md) | `an_earlier_release_is_not_asked_what_it_would_misunderstand` |
| permit-25 | closed | [A running renewal undid a leaving](permit-25-running-renewal.md) | `a_renewal_undoes_no_leaving` |
| permit-26 | closed | [A suspended member's new phone was left out of orders](permit-26-new-phone-of-a-suspended-member.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-27 | closed | [The model of operators' commands disagreed on three seeds](permit-27-model-disagrees.md) | `a_release_makes_no_explicit_grant_longer_and_a_renewal_does`, `a_sync_brings_the_end_of_released_reports_forward`, `a_missions_grant_gives_nothing_to_one_who_has_just_left` |
| permit-28 | closed | [A mission key's sync made a leaver's last reports unreleasable](permit-28-last-reports-after-a-missions-key.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-29 | closed | [A large import never ended while relays could not save it](permit-29-import-ignores-its-timeout.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-30 | closed | [An outsider's waiting bundle showed as an order once he had joined](permit-30-outsiders-bundle-after-joining.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-31 | closed | [Half a roster opened edges that neither roster permits](permit-31-half-a-roster.md) | `a_repeat_finishes_a_roster_whose_leader_was_lost_between_two_parts_and_nothing_is_destroyed` |
| permit-32 | closed | [The new command gave an authority on 0.3.0 more that it would misread](permit-32-more-that-0-3-0-misreads.md) | `an_earlier_release_is_not_asked_what_it_would_misunderstand`, `the_present_command_works_before_the_upgrade_but_for_what_0_3_0_would_misread` |
| permit-33 | closed | [After renewals, `revoke --issued-by` missed a thief's edges, or destroyed good mail](permit-33-renewals-and-issued-by.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-34 | closed | [A release across a step in time freed a thief's mail](permit-34-release-across-a-step.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-35 | closed | [After a restore, `--issued-by` missed an edge that the key had extended](permit-35-issued-by-after-restores.md) | `the_model_agrees_on_a_suspension_by_issuer_after_two_restores` |
| permit-43 | closed | [The new command let an authority on 0.3.0 resume a missing phone](permit-43-resume-on-0-3-0.md) |  |
| permit-44 | closed | [A repeated replacement revoked the new phone if the first had committed quickly](permit-44-repeat-after-a-quick-commit.md) | [test_upkeep](../../regressions/tests/test_upkeep.py) |
| permit-45 | closed | [A repeated `quarantine discard` exited with 1, and did not wait for the first](permit-45-repeated-discard.md) | [test_upkeep](../../regressions/tests/test_upkeep.py) |
| permit-46 | closed | [`--issued-by` left a stolen key's releases in force](permit-46-issued-by-left-releases.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-47 | closed | [a lag is not noted if the time was unknown when it was confirmed](permit-47-lag-confirmed-while-unknown.md) | [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| permit-48 | closed | [Two stolen keys kept each other's release in force](permit-48-two-stolen-keys.md) | [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| permit-49 | closed | [`--since` missed all that a thief did while the network's time was behind](permit-49-since-across-a-lag.md) | [test_issued_by](../../regressions/tests/test_issued_by.py), [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| permit-50 | closed | [A stolen key's explicit grant on a rule's edge outlived the runbook](permit-50-thiefs-explicit-term-survived.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-51 | closed | [An order from 0.2.0 reached a leaver's new phone, or passed on a regranted edge](permit-51-order-from-0-2-0-on-newer-grant.md) |  |
| permit-52 | closed | [`revoke --issued-by` missed a renewal that the key had under way](permit-52-issued-by-missed-a-renewal-under-way.md) | `a_revocation_by_issuer_misses_no_renewal_that_is_under_way` |
| permit-53 | closed | [the model took a repeated leaving for a second one](permit-53-release-outlives-repeated-leaving.md) | `the_model_agrees_on_the_seeds_of_rare_overlaps_and_repeats` |
| permit-54 | closed | [a roster undid a joining that overlapped it](permit-54-joining-amid-a-roster.md) | `a_roster_undoes_no_demotion_of_its_own_joiner` |
| permit-55 | closed | [`suspend --issued-by` found something where there was nothing](permit-55-issued-by-finds-too-much.md) | `the_model_agrees_on_the_seeds_of_rare_overlaps_and_repeats` |
| permit-56 | closed | [the authority undid a release of an earlier phone's last reports](permit-56-repeated-release-says-done.md) | `a_release_of_an_earlier_phones_reports_is_not_undone_by_the_authority` |
| permit-57 | closed | [a stolen key's renewal of a lapsed edge outlived the runbook](permit-57-renewed-lapsed-edge.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-58 | closed | [a lost phone's listed edge stayed closed after the runbook](permit-58-listed-edge-stays-closed.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-59 | closed | [`--issued-by` could wait for the rules' own renewals](permit-59-issued-by-waits-for-renewals.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-60 | closed | [`--issued-by` left a release of untagged mail in force](permit-60-untagged-release-survived.md) | `a_keys_release_of_what_names_no_mission_is_taken_back` |
| permit-61 | closed | [a long `grant renew` passed a `grant sync` that came in its middle](permit-61-long-renewal-passed-a-sync.md) | `a_long_renewal_passes_no_sync_that_comes_in_its_middle` |
| permit-62 | closed | [`grant sync` counted one edge twice](permit-62-sync-counted-an-edge-twice.md) | `a_sync_counts_an_edge_once_that_it_grants_again_for_less_long` |
| permit-63 | closed | [two routine renewals hid an edge that a stolen key had revived](permit-63-renewals-hide-a-revived-edge.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-64 | closed | [a long `grant renew` undid a `revoke --issued-by` in its middle](permit-64-long-renewal-undoes-issued-by.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-65 | closed | [`revoke --issued-by` cut a good edge back to its very first end](permit-65-good-edge-cut-to-its-first-end.md) | `permissions::lost_key` |
| permit-66 | closed | [an edge that the key had only renewed on 0.3.0 was revoked, with its mail](permit-66-renewal-before-the-upgrade-loses-mail.md) | `test_an_edge_that_the_key_extended_before_the_upgrade_keeps_its_mail` |
| permit-68 | closed | [a member's order arrived with no mission](permit-68-order-without-its-mission.md) | [test_late_orders](../../regressions/tests/test_late_orders.py) |
| permit-69 | closed | [an order left out a phone that 0.3.0 had replaced on a suspended edge](permit-69-no-dormant-grant-after-the-upgrade.md) | `test_a_phone_that_0_3_0_replaced_on_a_suspended_edge_misses_no_order` |
| permit-70 | closed | [`resume --mission` left a mover suspended, and did not say so](permit-70-resume-missed-a-mover.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-71 | closed | [a relay on 0.3.0 delivered a release that had been taken back](permit-71-old-relay-ignored-a-withdrawal.md) | `test_a_relay_on_0_3_0_stops_at_a_release_that_is_taken_back` |
| permit-72 | closed | [an edge that the key had extended by `grant add` on 0.3.0 was revoked, with its mail](permit-72-grant-before-the-upgrade-loses-mail.md) |  |
| permit-73 | closed | [`--issued-by` did not take back a key's resumptions](permit-73-issued-by-leaves-resumptions.md) |  |
| permit-74 | closed | [`--issued-by` takes a huge mission's rule back in one entry](permit-74-huge-rule-taken-back-in-one-entry.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-75 | closed | [`resume --mission` failed once the mission had no member and no rule](permit-75-empty-mission-cannot-be-resumed.md) | `a_mission_that_all_have_left_can_be_resumed` |
| permit-76 | closed | [after a restore, a later `--until` reopened only some of a huge mission's edges](permit-76-later-end-reopens-one-part.md) | `a_later_end_reopens_every_part_after_a_restore` |
| permit-80 | closed | [a grant ended late if the time was corrected after its date had passed](permit-80-grant-outlasts-a-late-correction.md) | [test_remainders](../../regressions/tests/test_remainders.py), [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| permit-100 | closed | [`revoke --issued-by` destroyed the mail of a good edge that the key had closed and reopened](permit-100-reopened-good-edge-is-revoked.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-101 | closed | [a stolen key's `grant add` erased a mover's leaving](permit-101-thiefs-grant-erases-a-leaving.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-102 | closed | [a stolen key's removal of a mission's end outlasted the runbook](permit-102-thiefs-end-outlasts-the-runbook.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-103 | closed | [a stolen key's ids let the good roster bring a leaver in](permit-103-thiefs-ids-outlast-the-runbook.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-120 | closed | [a second stolen key hid the first one's resumptions, ends and ids from `--issued-by`](permit-120-second-key-hides-the-first.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-121 | closed | [`confirm-time` did not shorten an explicit term that a rule outlasted](permit-121-explicit-term-under-a-rule-ends-late.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| permit-130 | closed | [`--issued-by` left a thief's later end, if another revoked key had set the true one](permit-130-second-key-hides-the-true-end.md) | [test_issued_by](../../regressions/tests/test_issued_by.py) |
| permit-140 | closed | [a sync waits for a whole change of members](permit-140-syncs-wait-for-a-change-of-members.md) | `a_sync_of_grants_overtakes_a_change_of_members`, `a_roster_takes_away_ahead_of_a_change_of_members_and_has_the_last_word` |
| permit-141 | closed | [after a restore, the repeat of a later `--until` reopened only some edges](permit-141-repeat-of-a-later-end.md) | `huge_rule`, `the_repeat_of_a_later_end_reopens_the_parts_that_a_lost_leader_has_left`, `a_job_from_before_a_restore_reopens_nothing_that_a_lost_rule_had_closed` |
| permit-200 | closed | [a device that dropped out of a filled mission collected its orders](permit-200-dropouts-collect-orders.md) | [test_leaver_collects_a_fleet_order_after_the_commit](../../regressions/tests/permission/test_leaver_collects_a_fleet_order_after_the_commit.py), [test_leaver_collects_the_fleet_order_of_a_replaced_lead](../../regressions/tests/permission/test_leaver_collects_the_fleet_order_of_a_replaced_lead.py), [test_narrowed_mission_still_hands_its_orders_over](../../regressions/tests/permission/test_narrowed_mission_still_hands_its_orders_over.py) |
| permit-201 | closed | [new zones ended edges past the preview, the guard and the role](permit-201-zones-outside-the-preview.md) | [test_change_of_zone_ends_edges_unseen](../../regressions/tests/permission/test_change_of_zone_ends_edges_unseen.py), [test_returning_leaver_collects_her_old_zones_orders](../../regressions/tests/permission/test_returning_leaver_collects_her_old_zones_orders.py) |
| permit-202 | closed | [no roster took back a place in a filled mission](permit-202-roster-never-takes-back.md) | [test_roster_never_takes_anyone_out_of_a_filled_mission](../../regressions/tests/permission/test_roster_never_takes_anyone_out_of_a_filled_mission.py) |
| permit-203 | closed | [a roster without the fleet's lead ended every edge unseen](permit-203-roster-without-the-lead.md) | [test_missions_key_ends_the_whole_fleets_edges](../../regressions/tests/permission/test_missions_key_ends_the_whole_fleets_edges.py), [test_roster_without_the_fleets_lead_ends_all_edges_unseen](../../regressions/tests/permission/test_roster_without_the_fleets_lead_ends_all_edges_unseen.py) |
| permit-204 | closed | [`--issued-by` left a thief's fill, zone or returned leaver in force](permit-204-issued-by-misses-fills.md) | [test_issued_by_leaves_a_thiefs_members_all](../../regressions/tests/permission/test_issued_by_leaves_a_thiefs_members_all.py), [test_issued_by_misses_a_thiefs_change_of_zone](../../regressions/tests/permission/test_issued_by_misses_a_thiefs_change_of_zone.py), [test_suspend_issued_by_lets_a_leaver_collect_fleet_orders](../../regressions/tests/permission/test_suspend_issued_by_lets_a_leaver_collect_fleet_orders.py) |
| permit-205 | closed | [a good phone stayed out of a filled mission](permit-205-good-phone-stays-out.md) | [test_joining_a_new_mission_counts_as_being_in_none](../../regressions/tests/permission/test_joining_a_new_mission_counts_as_being_in_none.py), [test_old_leaving_keeps_a_phone_out_of_the_fleet](../../regressions/tests/permission/test_old_leaving_keeps_a_phone_out_of_the_fleet.py), [test_return_to_a_zone_after_a_restore_reopens_nothing](../../regressions/tests/permission/test_return_to_a_zone_after_a_restore_reopens_nothing.py) |
| permit-206 | closed | [a member who came back heard *cancelled* of an order that stood](permit-206-cancelled-though-nobody-did.md) | [test_fleet_order_is_called_cancelled_though_nobody_cancelled](../../regressions/tests/permission/test_fleet_order_is_called_cancelled_though_nobody_cancelled.py) |
| permit-207 | closed | [a change of a filled mission's lead destroyed accepted orders](permit-207-change-of-lead-destroys-orders.md) | [test_change_of_lead_destroys_accepted_fleet_orders](../../regressions/tests/permission/test_change_of_lead_destroys_accepted_fleet_orders.py) |
| permit-208 | closed | [`revoke --issued-by` left a regranted edge open](permit-208-thiefs-regrant-stays-open.md) | [test_issued_by_leaves_a_thiefs_regrant_open](../../regressions/tests/permission/test_issued_by_leaves_a_thiefs_regrant_open.py) |
| permit-209 | closed | [under a blank or reused key, a second revocation revokes nothing](permit-209-blank-or-reused-key.md) | [test_empty_idempotency_key_revokes_nothing](../../regressions/tests/permission/test_empty_idempotency_key_revokes_nothing.py), [test_keys_are_done_once](../../regressions/tests/permission/test_keys_are_done_once.py) |
| permit-210 | closed | [a late repeat with a key revokes the name's next phone](permit-210-late-repeat-hits-the-next-phone.md) | [test_keys_are_done_once](../../regressions/tests/permission/test_keys_are_done_once.py), [test_late_repeat_revokes_the_new_phone](../../regressions/tests/permission/test_late_repeat_revokes_the_new_phone.py) |
| permit-211 | closed | [`quarantine discard` destroyed released mail once its sender had changed missions](permit-211-discard-after-a-move.md) | [test_discard_destroys_released_mail_after_a_move](../../regressions/tests/permission/test_discard_destroys_released_mail_after_a_move.py) |
| permit-212 | closed | [the repeat of a pending change is refused, or counts nothing](permit-212-repeat-of-a-pending-change.md) | [test_keys_are_done_once](../../regressions/tests/permission/test_keys_are_done_once.py), [test_repeat_after_pending_is_refused](../../regressions/tests/permission/test_repeat_after_pending_is_refused.py), [test_repeat_says_that_no_edge_ended](../../regressions/tests/permission/test_repeat_says_that_no_edge_ended.py) |
| permit-213 | closed | [an interrupted resumption left edges held](permit-213-interrupted-resumption.md) | [test_interrupted_resumption_leaves_edges_held](../../regressions/tests/permission/test_interrupted_resumption_leaves_edges_held.py) |
| permit-214 | closed | [`device add` gave a namesake the first one's invite](permit-214-namesakes-invite.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py), [test_namesake_is_given_the_first_ones_invite](../../regressions/tests/permission/test_namesake_is_given_the_first_ones_invite.py) |
| permit-215 | closed | [a thief's rule from 0.4.0 outlasted `--issued-by`](permit-215-thiefs-rule-from-0-4.md) | [test_thiefs_rule_from_0_4_outlasts_issued_by](../../regressions/tests/permission/test_thiefs_rule_from_0_4_outlasts_issued_by.py) |
| permit-216 | closed | [after a correction that went too far, a release freed a thief's mail](permit-216-release-after-an-overcorrection.md) | [test_release_frees_a_thiefs_mail_after_an_overcorrection](../../regressions/tests/permission/test_release_frees_a_thiefs_mail_after_an_overcorrection.py) |
| permit-217 | closed | [an audit entry changed when its devices moved](permit-217-audit-entry-changes.md) | [test_audit_entry_changes_when_its_devices_move](../../regressions/tests/permission/test_audit_entry_changes_when_its_devices_move.py) |
| permit-218 | closed | [`everyone-south` was refused as a slip of `everyone-north`](permit-218-second-zones-mission.md) | [test_second_zones_mission_is_taken_for_a_slip](../../regressions/tests/permission/test_second_zones_mission_is_taken_for_a_slip.py) |
| permit-230 | closed | [`suspend --issued-by` missed an exception that the key had lifted](permit-230-suspension-misses-a-lifted-exception.md) | [test_suspend_issued_by_misses_a_lifted_exception](../../regressions/tests/permission/test_suspend_issued_by_misses_a_lifted_exception.py) |
| permit-231 | closed | [a sync lifted a suspension in a filled mission](permit-231-sync-lifts-a-suspension.md) | [test_sync_lifts_a_suspension_in_a_filled_mission](../../regressions/tests/permission/test_sync_lifts_a_suspension_in_a_filled_mission.py) |
| permit-232 | closed | [a thief's membership came back with a leaver](permit-232-thiefs-membership-returns-with-a-leaver.md) | [test_thiefs_membership_returns_with_a_leaver](../../regressions/tests/permission/test_thiefs_membership_returns_with_a_leaver.py) |
| permit-233 | closed | [an import of one row outlasted every roster](permit-233-import-of-one-row.md) | [test_import_of_one_row_outlasts_every_roster](../../regressions/tests/permission/test_import_of_one_row_outlasts_every_roster.py) |
| permit-234 | closed | [`mission join` made no exception for a listed member](permit-234-join-makes-no-exception.md) | [test_join_makes_no_exception_for_a_listed_member](../../regressions/tests/permission/test_join_makes_no_exception_for_a_listed_member.py) |
| permit-250 | closed | [during a restore, a reused key is called committed and the thief collects](permit-250-reused-key-during-a-restore.md) | [test_keys_are_done_once](../../regressions/tests/permission/test_keys_are_done_once.py) |
| permit-251 | closed | [a keyed replacement that did nothing is carried out by its late repeat](permit-251-late-repeat-of-an-idle-replacement.md) | [test_keys_are_done_once](../../regressions/tests/permission/test_keys_are_done_once.py) |
| permit-252 | closed | [a previewed change that is half done cannot be repeated](permit-252-repeat-of-a-half-done-preview.md) | `a_repeat_finishes_a_previewed_roster_that_is_half_done` |
| permit-260 | closed | [a night off the roster lifts a suspension in a filled mission](permit-260-night-off-the-roster-lifts-a-suspension.md) | [test_night_off_the_roster_lifts_a_suspension](../../regressions/tests/permission/test_night_off_the_roster_lifts_a_suspension.py) |
| permit-261 | closed | [a thief's lead hides behind a good joining](permit-261-thiefs-lead-behind-a-good-joining.md) | [test_thiefs_lead_hides_behind_a_good_joining](../../regressions/tests/permission/test_thiefs_lead_hides_behind_a_good_joining.py) |
| permit-262 | closed | [`resume` brings back a lead whom a roster has dropped](permit-262-resume-brings-back-a-dropped-lead.md) | [test_resume_brings_back_a_dropped_lead](../../regressions/tests/permission/test_resume_brings_back_a_dropped_lead.py) |
| permit-263 | closed | [a roster ends a joining by name](permit-263-roster-ends-a-joining-by-name.md) | [test_roster_ends_a_joining_by_name](../../regressions/tests/permission/test_roster_ends_a_joining_by_name.py) |
| permit-320 | closed | [a leaver from 0.5.0 gets her old place for good](permit-320-leaver-from-0-5-gets-her-old-place.md) | [test_leaver_from_0_5_gets_her_old_place_for_good](../../regressions/tests/permission/test_leaver_from_0_5_gets_her_old_place_for_good.py) |
| permit-321 | closed | [a roster's move under 0.5.0 keeps a phone out of a fill](permit-321-old-move-keeps-a-phone-out.md) | [test_rosters_move_under_0_5_keeps_a_phone_out_of_a_fill](../../regressions/tests/permission/test_rosters_move_under_0_5_keeps_a_phone_out_of_a_fill.py) |
| permit-322 | closed | [the upgrade missed a mission that is no longer filled](permit-322-upgrade-misses-a-narrowed-mission.md) | [test_upgrade_misses_a_mission_that_is_no_longer_filled](../../regressions/tests/permission/test_upgrade_misses_a_mission_that_is_no_longer_filled.py) |
| permit-330 | closed | [a thief's lead of an ordinary mission came back with a leaver](permit-330-thiefs-lead-returns-with-a-leaver.md) | `a_leaver_does_not_come_back_as_a_lead_of_the_thiefs_making` |
| permit-331 | closed | [a leaver who was taken out by name came back as a lead](permit-331-leaver-taken-out-comes-back-as-lead.md) | `a_leaver_who_is_taken_out_by_name_does_not_come_back_as_a_lead` |
| permit-332 | closed | [`--issued-by` left a key's giving up of a held-up request](permit-332-issued-by-misses-a-giving-up.md) | [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| permit-333 | closed | [a deserted mission that was never suspended could be resumed](permit-333-deserted-mission-is-resumed.md) | `a_resumption_that_lifted_nothing_is_no_suspension_of_its_mission` |
| permit-334 | closed | [the model and the gate disagreed about a returned lead's mail](permit-334-mail-waits-for-a-returned-lead.md) | `a_returned_leads_mail_fares_as_the_model_says` |
| permit-460 | closed | [the upgrade forgot the suspension of a phone that was off the roster](permit-460-upgrade-forgets-a-leavers-suspension.md) | [test_upgrade_forgets_the_suspension_of_a_leaver](../../regressions/tests/permission/test_upgrade_forgets_the_suspension_of_a_leaver.py) |
| permit-461 | closed | [the repeat of a previewed sync undid its operator's next one](permit-461-repeat-undoes-a-later-roster.md) | `a_repeat_of_a_previewed_roster_brings_back_no_leaver_of_its_operators_next_one` |
| permit-500 | closed | [the operator's clock decides whether a grant has begun](permit-500-operators-clock-decides-a-grants-start.md) | [test_operators_clock_decides_when_a_grant_begins](../../regressions/tests/permission/test_operators_clock_decides_when_a_grant_begins.py) |
| permit-530 | closed | [`--issued-by` missed a zone or a fill from before 0.6.0](permit-530-issued-by-misses-old-zones-and-fills.md) | `permissions::old_data` |
| permit-531 | closed | [no sync ended what an import gave before 0.6.0](permit-531-old-imports-outlast-every-roster.md) | `permissions::old_data` |
| permit-532 | closed | [a repeat without `--broken` passed for a quarantine](permit-532-repeat-without-broken.md) | [test_permissions](../../regressions/tests/test_permissions.py) |
| permit-533 | closed | [a refused change spent a full disk's reserve](permit-533-plans-spend-a-full-disks-reserve.md) | `a_change_that_a_full_disk_refuses_spends_none_of_its_reserve` |
| permit-622 | closed | [a slip passed in a mission's name that has both zones](permit-622-slip-in-a-name-with-both-zones.md) | [test_second_zones_mission_is_taken_for_a_slip](../../regressions/tests/permission/test_second_zones_mission_is_taken_for_a_slip.py) |
| permit-670 | closed | [a sync that overtook `revoke --issued-by` saved a place that the thief had given](permit-670-a-sync-saves-a-thiefs-place.md) | `a_night_off_the_roster_that_overtakes_issued_by_saves_no_place_that_the_key_gave` |
| permit-671 | closed | [`--issued-by` misses the last names of a long request that the key gave up](permit-671-issued-by-misses-names-of-a-long-request.md) | `issued_by_suspends_all_of_a_thousand_that_a_given_up_request_named` |
| permit-672 | closed | [after a restore, `--issued-by` misses a zone from before 0.6.0](permit-672-issued-by-misses-old-zones-after-a-restore.md) | `issued_by_finds_an_old_imports_zone_after_a_restore` |
| permit-673 | limit | [`--issued-by` leaves a key's `confirm-time`](permit-673-issued-by-leaves-a-step-in-time.md) | `issued_by_takes_back_the_keys_step_in_time` |
| permit-674 | limit | [a release trusts a time that was set back too far before the phone's revocation](permit-674-release-by-a-wrongly-confirmed-time.md) | `nor_does_it_if_the_loss_reads_as_after_it_and_the_phone_is_revoked_only_then` |
| permit-675 | closed | [a sync keeps a place that an import of one row gave before 0.6.0](permit-675-sync-keeps-an-old-import-of-one-row.md) |  |
| permit-676 | closed | [a sync that overtook a demotion saved the lead](permit-676-a-sync-saves-a-demoted-lead.md) | `a_night_off_the_roster_that_overtakes_a_demotion_does_not_save_the_lead` |
| permit-677 | closed | [a move that was half done said that nothing was changed](permit-677-half-a-move-says-nothing-was-changed.md) | `a_refused_move_that_is_half_done_says_so_also_to_a_new_leader_and_has_given_nothing` |
| permit-678 | closed | [half a move keeps the fleet's orders that `--issued-by` suspends](permit-678-half-a-move-keeps-suspended-fleet-orders.md) | `a_refused_move_does_not_give_back_the_fleets_orders_that_issued_by_suspends`, `issued_by_finds_the_last_mission_of_a_phone_that_is_between_missions` |
| permit-713 | closed | [giving a mission `--members` destroys an outsider's accepted order](permit-713-filling-destroys-an-outsiders-order.md) | [test_filling_a_mission_destroys_an_outsiders_order](../../regressions/tests/permission/test_filling_a_mission_destroys_an_outsiders_order.py), [test_orders_in_the_midst_of_an_upgrade](../../regressions/tests/permission/test_orders_in_the_midst_of_an_upgrade.py) |
| permit-714 | closed | [a mission's end is refused, and carried out](permit-714-missions-end-refused-and-carried-out.md) | [test_missions_end_is_refused_and_carried_out](../../regressions/tests/permission/test_missions_end_is_refused_and_carried_out.py) |
| permit-721 | closed | [a return under 0.5.0 hides a thief's place from `--issued-by`](permit-721-return-under-0.5.0-hides-a-thiefs-place.md) | [test_return_under_0_5_hides_a_thiefs_place](../../regressions/tests/permission/test_return_under_0_5_hides_a_thiefs_place.py) |
| permit-722 | closed | [the waiting orders of a lead who stepped down under 0.5.0 are lost](permit-722-lead-changed-under-0.5.0-loses-its-orders.md) | [test_lead_changed_under_0_5_loses_its_waiting_orders](../../regressions/tests/permission/test_lead_changed_under_0_5_loses_its_waiting_orders.py) |
| permit-751 | closed | [a roster that is repeated over an hour after its commit counts as a new sync](permit-751-late-roster-counts-as-a-new-sync.md) | `a_roster_that_comes_again_hours_later_tells_once_what_its_unanswered_run_did`, `a_pending_roster_keeps_its_counts_for_a_repeat_under_its_key_that_comes_hours_later`, `the_next_sync_of_the_same_file_reports_no_leaver_again` |
| permit-753 | closed | [a restore before the upgrade has lost who gave a zone](permit-753-old-restore-has-lost-a-zones-author.md) |  |
| permit-754 | closed | [after a restore, a roster in parts leaves a returning member's edges closed](permit-754-roster-in-parts-reopens-no-restored-hold.md) | `a_roster_in_parts_reopens_the_edges_of_one_whose_leaving_a_restore_has_brought_back` |
| permit-810 | closed | [a return to the roster hid a lead whom a thief had appointed under 0.5.0](permit-810-return-under-0.5.0-hides-a-thiefs-lead.md) | [test_return_under_0_5_hides_a_thiefs_lead](../../regressions/tests/permission/test_return_under_0_5_hides_a_thiefs_lead.py) |
| permit-924 | closed | [a resend passes a revocation that its sender has not heard of](permit-924-resend-passes-an-unheard-revocation.md) | [test_unsent_bundle_cannot_be_sent_again](../../regressions/tests/devices/test_unsent_bundle_cannot_be_sent_again.py) |
| permit-950 | closed | [one bad cell kept a roster's leavers reading](permit-950-refused-roster-keeps-leavers-reading.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-951 | closed | [a namesake's row gave a leaver's phone her mission](permit-951-namesakes-row-moves-a-leavers-phone.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-952 | closed | [a spreadsheet's error became a mission](permit-952-slip-becomes-a-mission.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-953 | closed | [those who dropped one of two missions counted as leavers](permit-953-stayers-count-as-leavers.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-954 | closed | [a leaver's unused invite still joined](permit-954-leavers-invite-joins.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-955 | closed | [a late repeat without a key destroyed the name's next phone](permit-955-late-repeat-without-a-key.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-956 | closed | [`mission set` ended edges unasked](permit-956-mission-set-does-not-ask.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-957 | closed | [a late repeat revoked an edge's new grant](permit-957-late-repeat-revokes-a-new-grant.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-958 | closed | [a new department kept leavers reading](permit-958-new-department-keeps-leavers-reading.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-959 | closed | [a refused sync spent its key](permit-959-refused-sync-spends-its-key.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-990 | closed | [an import made a mission of a slip](permit-990-import-makes-a-slips-mission.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-991 | closed | [nothing cleared a roster's refusal](permit-991-refusal-that-nothing-clears.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-992 | closed | [one key's resumption freed another's zones](permit-992-one-keys-resumption-frees-anothers-zones.md) |  |
| permit-993 | closed | [0.6.0's command called a refused sync half done](permit-993-refused-sync-is-called-half-done.md) | [test_doubt_holds_mail](../../regressions/tests/permission/test_doubt_holds_mail.py) |
| permit-1120 | closed | [a release calls a time that the authority has just shown the future](permit-1120-a-shown-time-is-called-the-future.md) | `a_release_may_name_a_time_that_the_authority_has_just_shown` |
| permit-1360 | closed | [a long command is taken for unserved, and stops all deliveries](permit-1360-a-long-command-stops-all-deliveries.md) |  |
| permit-1520 | closed | [the hold for a hub's leaving ended before its edges were closed](permit-1520-a-hubs-hold-ends-before-its-last-part.md) | `a_hold_lasts_until_the_last_part_of_the_change_that_it_stood_for` |
| permit-1541 | closed | [the model frees a leaver's mail on an edge that was closed before he left](permit-1541-model-frees-mail-on-a-closed-edge.md) | `a_later_leaving_frees_nothing_on_an_edge_that_a_revocation_by_issuer_has_closed` |
| permit-1624 | closed | [tending decided edges that a job in parts had yet to](permit-1624-tending-overtakes-a-job.md) | `a_filled_missions_edges_end_the_same_where_those_of_hubs_change_in_parts` |
| permit-1625 | closed | [a renewal missed the edges that a hub's new phone was yet to be given](permit-1625-renewal-misses-a-hubs-edges.md) | `a_routine_renewal_misses_no_edge_that_is_yet_to_be_passed_on` |
| permit-1626 | closed | [a move out of a mission that she had long left brought a leaver back](permit-1626-a-move-brings-a-leaver-back.md) | `no_move_takes_a_leaver_for_one_who_is_still_on_her_way_from_an_earlier_mission` |
| permit-1635 | **open** | [`--issued-by` suspends again what a held-up request of that key had held](permit-1635-undoing-a-key-renews-a-served-hold.md) |  |
| phone-1 | closed | [Queued bundles vanished after a backup or a fork](phone-1-locks-and-forks.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-2 | closed | [One missing side file stopped the inbox for good](phone-2-unreadable-item.md) | [test_phone_mishaps](../../regressions/tests/test_phone_mishaps.py), [test_phones](../../regressions/tests/test_phones.py) |
| phone-3 | closed | [A store that was refused was rewritten, or aborted its host](phone-3-refused-store.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-4 | closed | [`wipe` destroyed another device](phone-4-wipe-after-chdir.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-5 | closed | [A phone with more to send than its budget never synced again](phone-5-small-budgets.md) | [test_phone_mishaps](../../regressions/tests/test_phone_mishaps.py), [test_phones](../../regressions/tests/test_phones.py) |
| phone-6 | closed | [On a small disk, a bundle that fitted never arrived](phone-6-small-disk.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-7 | closed | [`sync` said *done* with mail left](phone-7-one-mode-for-all-syncs.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-8 | closed | [`sync` was *done* before the directory had come](phone-8-done-before-the-directory.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-9 | closed | [The collector never heard *revoked*](phone-9-revoked-event.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-10 | closed | [A restored phone lost its reminders when its first link ended early](phone-10-lost-reminders.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-11 | closed | [Refused calls kept a download from ending](phone-11-refused-calls.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-12 | closed | [`confirm` after a restart did nothing](phone-12-confirm-after-restart.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-13 | closed | [Confirmed plaintext stayed in `device.db`](phone-13-plaintext-in-free-space.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-14 | closed | [Outcomes stopped coming as events](phone-14-dropped-outcome-events.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-15 | closed | [An idempotency key could be used again for an order](phone-15-keys-of-orders.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-16 | closed | [`recv` gave up in the middle of a backlog](phone-16-slow-reader.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-17 | closed | [A phone that was updated before its relays was told "malformed"](phone-17-told-malformed.md) | `progress::a_relay_of_an_earlier_release_is_named_as_what_a_bundle_waits_for` |
| phone-18 | closed | [After the time was corrected, the next bundle had the wrong expiry](phone-18-dated-by-an-old-time.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py), [test_phone_mishaps](../../regressions/tests/test_phone_mishaps.py), [test_phones](../../regressions/tests/test_phones.py) |
| phone-19 | closed | [`recv >> file` glued a bundle to a torn line](phone-19-torn-line.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-20 | closed | [One damaged bundle in the outbox stopped the device](phone-20-damaged-outbox.md) | [test_phone_mishaps](../../regressions/tests/test_phone_mishaps.py), [test_phones](../../regressions/tests/test_phones.py) |
| phone-21 | closed | [A frozen process made the others ignore their timeouts](phone-21-frozen-writer.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-22 | closed | [On a slow link, every dead address was dialled before the custodians](phone-22-dead-addresses-first.md) | `progress::on_a_slow_link_a_custodian_is_dialled_after_each_other_address` |
| phone-23 | closed | [A queued bundle did not go with the next `send`](phone-23-earlier-bundles.md) | `applications::send_takes_earlier_bundles_along` |
| phone-24 | closed | [`recv` signed for an order and did not print it](phone-24-late-order.md) | `applications::recv_prints_all_that_it_has_signed_for` |
| phone-25 | closed | [`recv` hung on a line longer than the pipe](phone-25-long-unread-line.md) | `applications::recv_gives_up_on_a_long_line_that_nobody_reads` |
| phone-26 | closed | [`send --to ana cy` sent the word "cy", if cy was a new contact](phone-26-new-contact-as-text.md) | `applications::a_new_contact_is_not_taken_for_the_text` |
| phone-27 | closed | [Members who have not joined slow everything that their lead sends](phone-27-unjoined-members.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-28 | closed | [with failover on, a server that syncs never signed for what it had confirmed](phone-28-failover-sync-never-signs.md) | [test_phones](../../regressions/tests/test_phones.py) |
| phone-29 | closed | [A wiped device's `sync` shut the folder's next device out](phone-29-calls-after-a-wipe.md) | `applications::a_wipe_is_of_the_folder_that_was_opened` |
| phone-30 | closed | [a second invite in one folder gave two devices the same keys](phone-30-two-devices-one-key.md) | `approaches::an_invite_for_another_device_gets_other_keys_and_the_same_invite_the_same` |
| phone-31 | closed | [`Retry-After` was ignored on a 404 or 410](phone-31-pause-with-a-404.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-32 | closed | [a restart lost a wake token that was set during a suspension](phone-32-token-lost-in-a-suspension.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-33 | closed | [a full disk kept a long inbox from being confirmed](phone-33-full-disk-long-inbox.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-34 | closed | [after 30 days, an order under a reused key was dropped and called delivered](phone-34-old-key-taken-for-a-repeat.md) | `receiving::an_order_under_a_key_that_its_sender_has_forgotten_is_no_repeat` |
| phone-39 | closed | [with failover on, unconfirmed mail uses up every budget](phone-39-unconfirmed-mail-takes-every-budget.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py), [test_phones](../../regressions/tests/test_phones.py) |
| phone-40 | closed | [one cancelled order stopped a phone that syncs on a budget](phone-40-cancel-stops-a-budgeted-phone.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-41 | closed | [after a power cut, a wiped folder could not join](phone-41-power-cut-after-a-wipe.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-42 | closed | [a sync with a budget could idle until its timeout](phone-42-budgeted-sync-idles.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-45 | closed | [`send --valid-until` exited with 3 and had queued nothing](phone-45-exit-3-with-nothing-queued.md) | [test_upkeep](../../regressions/tests/test_upkeep.py) |
| phone-46 | closed | [with many receipts owed, a small budget was never done](phone-46-small-budgets-never-done.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py) |
| phone-47 | closed | [questions that had no answer ignored the budget](phone-47-old-questions-ignore-the-budget.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py) |
| phone-48 | closed | [with failover on, a damaged report was lost if its edge was held](phone-48-held-edge-loses-a-damaged-report.md) | [test_lost_reports](../../regressions/tests/test_lost_reports.py) |
| phone-49 | closed | [a damaged report in a failover store of 0.3.0 was called delivered](phone-49-old-store-signs-for-a-lost-report.md) | `test_a_lost_report_that_an_earlier_release_stored_is_not_signed_for` |
| phone-50 | closed | [lost bundles were fetched again one a link](phone-50-lost-bundles-come-one-a-link.md) | [test_lost_reports](../../regressions/tests/test_lost_reports.py) |
| phone-51 | closed | [with failover on, a damaged item without a label stops the inbox](phone-51-unlabelled-item-stops-the-inbox.md) | `test_a_lost_report_that_an_earlier_release_stored_is_fetched_again` |
| phone-52 | closed | [a lost bundle behind unconfirmed mail used up every budget](phone-52-lost-bundle-takes-every-budget.md) | [test_lost_reports](../../regressions/tests/test_lost_reports.py) |
| phone-53 | closed | [after a hold, lost reports use up every budget](phone-53-held-loss-takes-every-budget.md) | [test_held_losses](../../regressions/tests/test_held_losses.py) |
| phone-54 | closed | [a report that was handled can come under a new number](phone-54-handled-report-new-number.md) | [test_held_losses](../../regressions/tests/test_held_losses.py) |
| phone-55 | closed | [a budgeted sync said done by what it had asked long ago](phone-55-done-by-an-old-lap.md) | `progress::a_budget_is_not_done_by_what_was_asked_long_ago` |
| phone-56 | closed | [sync hung up before its repeated questions were answered](phone-56-sync-hangs-up-on-its-questions.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py) |
| phone-57 | closed | [on a small disk, most syncs brought one bundle](phone-57-small-disk-one-bundle-a-sync.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py) |
| phone-58 | closed | [in Kotlin, a call after `close` threw `IllegalStateException`](phone-58-kotlin-calls-after-close.md) |  |
| phone-59 | closed | [a store that had lost its first page was refused](phone-59-lost-first-page.md) | [test_phone_mishaps](../../regressions/tests/test_phone_mishaps.py) |
| phone-63 | closed | [one bundle on a closed edge stopped a budgeted phone's mail to everyone else](phone-63-closed-edge-takes-every-budget.md) | [test_phone_turns](../../regressions/tests/test_phone_turns.py) |
| phone-64 | closed | [receipts ignored a byte budget](phone-64-receipts-ignore-the-budget.md) | [test_phone_budgets](../../regressions/tests/test_phone_budgets.py) |
| phone-65 | closed | [mail that came while the wake token was taken back caused no call](phone-65-no-wake-after-a-new-token.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-66 | closed | [on a small budget, the outcomes of expired bundles came slowly or never](phone-66-budget-hangs-up-on-expiries.md) | [test_phone_turns](../../regressions/tests/test_phone_turns.py) |
| phone-67 | closed | [after a full disk the reserve did not come back](phone-67-reserve-does-not-come-back.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-68 | closed | [with a custodian dead and cancellations pending, a small budget was never done](phone-68-unanswered-cancellations-never-done.md) | [test_phone_turns](../../regressions/tests/test_phone_turns.py) |
| phone-71 | closed | [without room to mend a lost page, whole orders were given up](phone-71-no-room-to-mend.md) | [test_phone_store](../../regressions/tests/test_phone_store.py) |
| phone-72 | closed | [one flipped bit in a row's header beat its spare](phone-72-bit-in-a-header.md) | [test_phone_store](../../regressions/tests/test_phone_store.py) |
| phone-73 | closed | [a phone whose disk filled after a sync could neither confirm nor send](phone-73-log-without-room.md) | [test_phone_store](../../regressions/tests/test_phone_store.py) |
| phone-74 | closed | [with under 4.8 MB free, each sync brought one bundle (partly fixed)](phone-74-one-bundle-a-sync.md) | [test_phone_store](../../regressions/tests/test_phone_store.py) |
| phone-80 | closed | [a budgeted sync said done by what a call of seconds ago had found](phone-80-done-by-earlier-calls.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| phone-81 | closed | [three requests brought all of an edge's receipts, whatever the budget](phone-81-whole-lists-of-receipts-pass-the-budget.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| phone-85 | closed | [a keyed order under failover waits for two custodians that are whole](phone-85-keyed-orders-need-whole-custodians.md) | [test_keyed_orders](../../regressions/tests/test_keyed_orders.py) |
| phone-90 | closed | [a `sync` passed its budget by a chunk in each direction](phone-90-both-directions-cross-a-budget.md) | `every_bundle_gets_through_in_a_bounded_number_of_syncs` |
| phone-105 | closed | [with failover on, a question about a keyed bundle brings all later receipts (open)](phone-105-keyed-question-passes-the-budget.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| phone-106 | closed | [with a lost page and no room to mend it, `confirm` was refused after a restart](phone-106-shown-mark-beside-a-lost-page.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-107 | closed | [while short mail waited, a budgeted phone sent no report to a new contact](phone-107-mail-starves-questions.md) | [test_phone_questions](../../regressions/tests/test_phone_questions.py) |
| phone-108 | closed | [one full relay stopped a budgeted phone's edge](phone-108-one-full-relay-takes-every-budget.md) | [test_phone_limits](../../regressions/tests/test_phone_limits.py) |
| phone-120 | closed | [one changed bit in the store's log lost all that a phone had queued or collected](phone-120-one-bit-in-the-log.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-121 | closed | [damage to the log loses a killed application's last second](phone-121-last-second-of-the-log.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-122 | closed | [a block that the disk could not read stopped the phone for good](phone-122-unreadable-block.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-123 | closed | [a store that was cut by a page was refused](phone-123-store-cut-short.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-124 | closed | [with failover on, a phone that had collected was not woken for five minutes](phone-124-no-second-wake-with-failover.md) | [test_wakes](../../regressions/tests/test_wakes.py) |
| phone-130 | closed | [a wipe stopped at a block that the disk could not read](phone-130-wipe-stops-at-a-bad-block.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-131 | closed | [a wipe that was killed after its mark was undone](phone-131-killed-wipe-is-undone.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-132 | closed | [a small budget was never done beside a suspended edge](phone-132-retry-ends-the-wait-for-a-checkpoint.md) | [test_phone_retries](../../regressions/tests/test_phone_retries.py) |
| phone-133 | closed | [an unreadable first page stopped the phone for good](phone-133-unreadable-first-page.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-134 | closed | [an unreadable block in the log stops the phone](phone-134-unreadable-block-in-the-log.md) | [test_phone_disks](../../regressions/tests/test_phone_disks.py) |
| phone-140 | closed | [a large batch that is queued before its grants are heard of takes minutes](phone-140-batch-for-new-contacts-is-slow.md) | [test_batches_for_new_contacts](../../regressions/tests/test_batches_for_new_contacts.py) |
| phone-141 | closed | [with two custodians impaired, a new process's keyed order waits](phone-141-new-process-waits-for-whole-custodians.md) | [test_keyed_orders](../../regressions/tests/test_keyed_orders.py) |
| phone-142 | closed | [after `cancel`, no call with a small budget was done](phone-142-budget-starts-over-while-connected.md) | [test_budgets_while_connected](../../regressions/tests/test_budgets_while_connected.py) |
| phone-150 | closed | No file of its own | [test_shared_stores](../../regressions/tests/test_shared_stores.py) |
| phone-151 | closed | No file of its own | [test_shared_stores](../../regressions/tests/test_shared_stores.py) |
| phone-152 | closed | No file of its own | [test_shared_stores](../../regressions/tests/test_shared_stores.py) |
| phone-153 | closed | No file of its own | [test_shared_stores](../../regressions/tests/test_shared_stores.py) |
| phone-154 | closed | [a `send` fails with its bundle queued](phone-154-reader-during-a-commit.md) | [test_shared_stores](../../regressions/tests/test_shared_stores.py) |
| phone-180 | closed | [a small budget never gets past a gap](phone-180-small-budget-behind-a-gap.md) |  |
| phone-181 | **open** | [a chunk after a long greeting passes a tiny budget's allowance](phone-181-chunk-after-a-long-greeting.md) | `a_chunk_after_a_long_greeting_keeps_to_the_allowance` |
| phone-190 | closed | [a kill and a damaged log could leave a part of a write](phone-190-kill-and-a-damaged-log.md) | `a_write_is_whole_or_gone_after_a_kill_and_the_loss_of_the_log` |
| phone-200 | closed | [A sender dropped mail for a new phone, and called it unknown](phone-200-mail-for-a-new-phone-is-dropped.md) | [test_missed_power_cut_drops_mail_for_a_new_phone](../../regressions/tests/devices/test_missed_power_cut_drops_mail_for_a_new_phone.py), [test_two_reboots_drop_mail_for_a_new_phone](../../regressions/tests/devices/test_two_reboots_drop_mail_for_a_new_phone.py) |
| phone-201 | closed | [updating a phone dropped its bundle for a replaced phone](phone-201-update-drops-mail-for-a-new-phone.md) | [test_updating_a_phone_drops_its_bundle_for_a_replaced_phone](../../regressions/tests/devices/test_updating_a_phone_drops_its_bundle_for_a_replaced_phone.py) |
| phone-202 | closed | [`send` waited without end behind a reader of its store](phone-202-send-hangs-behind-a-reader.md) | [test_send_hangs_behind_a_reader_of_its_store](../../regressions/tests/devices/test_send_hangs_behind_a_reader_of_its_store.py) |
| phone-203 | closed | [after key rotations, a small budget got no mail](phone-203-no-mail-after-key-rotations.md) | [test_small_budget_gets_no_mail_after_key_rotations](../../regressions/tests/devices/test_small_budget_gets_no_mail_after_key_rotations.py) |
| phone-204 | closed | [a rebooted phone got nothing from a slow authority](phone-204-no-proof-from-a-slow-authority.md) | [test_rebooted_phone_gets_nothing_from_a_slow_authority](../../regressions/tests/devices/test_rebooted_phone_gets_nothing_from_a_slow_authority.py) |
| phone-205 | limit | [slow answers shortened a validity](phone-205-slow-answers-shorten-a-validity.md) | [test_slow_answer_shortens_a_ticket](../../regressions/tests/devices/test_slow_answer_shortens_a_ticket.py) |
| phone-206 | closed | [a nearly full phone that was updated opened in neither release](phone-206-full-phone-opens-in-neither-release.md) | [test_full_phone_opens_in_neither_release](../../regressions/tests/devices/test_full_phone_opens_in_neither_release.py) |
| phone-207 | closed | [the loss of both copies of a record fails the whole device](phone-207-both-copies-of-a-record.md) | [test_damaged_store_costs_the_device](../../regressions/tests/devices/test_damaged_store_costs_the_device.py) |
| phone-208 | **open** | [tiny budgets are passed, idle, or end too soon (three parts fixed, three open)](phone-208-tiny-budgets.md) |  |
| phone-209 | closed | [a proxy's password and interim reply were misread, and `join` refused a link](phone-209-proxies-and-invite-links.md) | [test_hash_in_a_proxys_password_dials_the_users_name](../../regressions/tests/devices/test_hash_in_a_proxys_password_dials_the_users_name.py), [test_join_refuses_an_invites_link](../../regressions/tests/devices/test_join_refuses_an_invites_link.py), [test_proxys_interim_reply_is_taken_for_a_refusal](../../regressions/tests/devices/test_proxys_interim_reply_is_taken_for_a_refusal.py) |
| phone-210 | closed | [an order stopped its sender's mail while the authority was out](phone-210-order-stops-mail-in-an-outage.md) | [test_order_in_an_authority_outage_stops_its_senders_mail](../../regressions/tests/devices/test_order_in_an_authority_outage_stops_its_senders_mail.py) |
| phone-220 | closed | [a phone whose last `sync` on 0.4.0 ran out of budget opened in neither release](phone-220-update-locks-a-budgeted-phone-out.md) | `a_store_opens_whose_last_sync_in_format_4_ran_out_of_budget` |
| phone-221 | closed | [after two reboots, a bundle was dated by an older contact](phone-221-dated-by-an-older-contact.md) | [test_order_loses_its_mission_after_two_reboots](../../regressions/tests/devices/test_order_loses_its_mission_after_two_reboots.py) |
| phone-230 | closed | [a sender that was paused through a power cut revived old mail](phone-230-pause-through-a-power-cut.md) | [test_recount_frees_mail_from_before_a_revocation](../../regressions/tests/devices/test_recount_frees_mail_from_before_a_revocation.py) |
| phone-231 | closed | [a time that was heard and not stored revived old mail](phone-231-recount-from-an-older-time.md) | [test_recount_frees_mail_from_before_a_revocation](../../regressions/tests/devices/test_recount_frees_mail_from_before_a_revocation.py) |
| phone-232 | closed | [a sender that was paused after a reboot revived old mail](phone-232-pause-after-a-reboot.md) | [test_recount_frees_mail_from_before_a_revocation](../../regressions/tests/devices/test_recount_frees_mail_from_before_a_revocation.py) |
| phone-233 | closed | [a ticket failed in an election, with every lease fresh](phone-233-ticket-fails-in-an-election.md) | [test_ticket_fails_in_an_election](../../regressions/tests/devices/test_ticket_fails_in_an_election.py) |
| phone-310 | closed | [a second listener erases what the first did not handle](phone-310-second-listener-erases-a-batch.md) | [test_second_listener_erases_what_the_first_did_not_handle](../../regressions/tests/devices/test_second_listener_erases_what_the_first_did_not_handle.py) |
| phone-311 | closed | [a signal in `next_events` loses a batch](phone-311-signal-loses-a-batch.md) | [test_signal_in_next_events_loses_a_batch](../../regressions/tests/devices/test_signal_in_next_events_loses_a_batch.py) |
| phone-360 | closed | [a pause after a boot with a fast clock revived old mail](phone-360-pause-after-a-fast-boot.md) | `a_pause_frees_nothing_though_the_wall_clock_was_ahead_at_the_boot`, `nor_does_a_second_pause_once_the_bundle_is_dated` |
| phone-361 | closed | [a pause as long as a clock's error revived mail from before a revocation](phone-361-pause-as-long-as-a-clocks-error.md) | [test_recount_frees_mail_from_before_a_revocation](../../regressions/tests/devices/test_recount_frees_mail_from_before_a_revocation.py) |
| phone-400 | closed | [a queued order was lost though the log's twin was whole](phone-400-whole-twin-is-erased.md) | [test_whole_twin_of_a_lost_log_is_erased](../../regressions/tests/devices/test_whole_twin_of_a_lost_log_is_erased.py) |
| phone-401 | closed | [a second listener missed outcomes, files' ends and a revocation](phone-401-failed-listener-misses-a-revocation.md) | [test_second_listener_erases_what_the_first_did_not_handle](../../regressions/tests/devices/test_second_listener_erases_what_the_first_did_not_handle.py) |
| phone-430 | closed | [a takeover gave an old order to a phone that was enrolled after it](phone-430-open-ticket-reaches-later-joiners.md) | `an_open_ticket_reaches_nobody_whose_edge_is_surely_newer` |
| phone-431 | closed | [in an outage, an order for a leaver stops other mail for him](phone-431-order-for-a-leaver-stops-his-mail.md) | `an_order_for_one_who_has_left_stops_no_other_mail_for_him`, `an_order_that_later_mail_has_passed_never_follows_it`, `mail_for_a_replaced_phone_stops_none_for_the_new_one` |
| phone-432 | closed | [a standby's repeat reached someone who had joined the mission since](phone-432-repeat-reaches-a-later-joiner.md) | `nor_one_who_joins_later_on_an_older_edge`, `a_grant_says_when_its_recipient_came_into_a_mission_whatever_part_she_has_had_since` |
| phone-440 | closed | [small budgets never moved a rebooted phone's backlog](phone-440-small-budgets-never-move-a-backlog.md) | [test_small_budgets_never_move_a_rebooted_phones_backlog](../../regressions/tests/devices/test_small_budgets_never_move_a_rebooted_phones_backlog.py) |
| phone-560 | closed | [a write with no room for its twin can still be torn](phone-560-no-room-for-a-twin.md) |  |
| phone-630 | closed | [a deleted log made a process that stayed open spin for ever](phone-630-deleted-log-spins-a-process.md) | `a_process_that_stays_open_says_that_a_log_with_a_twin_was_removed` |
| phone-632 | closed | [a log's twin was applied to an older backup](phone-632-twin-applied-to-an-older-backup.md) | `a_twin_is_not_applied_to_a_backup_that_has_the_same_pages`, `a_write_that_was_not_confirmed_is_whole_once_its_copying_has_begun` |
| phone-633 | closed | [a process that stayed open copied a damaged log over the store](phone-633-closing-copies-a-damaged-log.md) | `a_log_that_is_zeroed_or_cut_is_copied_neither_by_the_next_call_nor_by_closing` |
| phone-660 | closed | [a backup's order came unmarked behind the mail that had passed it](phone-660-passed-order-comes-unmarked.md) | [test_backup_holds_what_later_mail_has_passed](../../regressions/tests/devices/test_backup_holds_what_later_mail_has_passed.py) |
| phone-665 | closed | [a phone on tiny budgets fetched one bundle for ever](phone-665-held-branch-takes-every-budget.md) | `a_bundle_that_waits_for_another_branch_is_left_out_though_its_predecessor_has_a_receipt`, `a_rewind_says_which_gap_only_waits_for_another_branch` |
| phone-666 | closed | [a backup could send an order behind the mail that had passed it](phone-666-backup-sends-a-passed-order.md) | [test_backup_holds_what_later_mail_has_passed](../../regressions/tests/devices/test_backup_holds_what_later_mail_has_passed.py) |
| phone-700 | **open** | [a phone can lose its place at relays that have no link to spare (open)](phone-700-phone-loses-its-place-at-a-full-relay.md) | [test_phones_at_the_limit_of_open_files_shut_peers_out](../../regressions/tests/relays/test_phones_at_the_limit_of_open_files_shut_peers_out.py) |
| phone-760 | **open** | [a rebooted phone gets nothing accepted while the authority is out](phone-760-rebooted-phone-in-an-outage.md) | [test_rebooted_phone_sends_nothing_in_an_outage](../../regressions/tests/devices/test_rebooted_phone_sends_nothing_in_an_outage.py) |
| phone-761 | **open** | [a phone whose count is off gets nothing accepted in an outage](phone-761-count-ahead-in-an-outage.md) | `a_phone_whose_count_is_ahead_has_mail_accepted_in_an_outage` |
| phone-764 | closed | [in an outage, new mail expired at once after a correction of the time](phone-764-step-that-only-stale-relays-tell.md) | [test_missed_correction_in_an_outage](../../regressions/tests/devices/test_missed_correction_in_an_outage.py) |
| phone-782 | closed | [a lost block within the inbox stopped all confirming](phone-782-lost-block-stops-confirming.md) | [test_lost_block_of_the_inbox_stops_confirming](../../regressions/tests/devices/test_lost_block_of_the_inbox_stops_confirming.py) |
| phone-783 | closed | [a small budget never got past an envelope that is not authentic](phone-783-budget-never-passes-a-forged-envelope.md) | [test_small_budget_stays_behind_a_spoilt_envelope](../../regressions/tests/devices/test_small_budget_stays_behind_a_spoilt_envelope.py) |
| phone-784 | closed | [a call with room for two receipts sometimes brought one](phone-784-call-leaves-room-for-a-receipt.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| phone-850 | closed | [with failover on, a lost block within the inbox fails the whole device](phone-850-lost-block-fails-a-gateway.md) | [test_lost_block_of_the_inbox_stops_confirming](../../regressions/tests/devices/test_lost_block_of_the_inbox_stops_confirming.py) |
| phone-920 | closed | [recv erases mail into a deleted file](phone-920-recv-erases-mail-into-a-deleted-file.md) | [test_recv_erases_mail_into_a_deleted_file](../../regressions/tests/devices/test_recv_erases_mail_into_a_deleted_file.py) |
| phone-921 | closed | [sudo breaks the folder](phone-921-sudo-breaks-the-folder.md) | [test_sending_a_file_under_sudo_breaks_the_device](../../regressions/tests/devices/test_sending_a_file_under_sudo_breaks_the_device.py) |
| phone-922 | closed | [disk that tells no size](phone-922-disk-that-tells-no-size.md) | [test_disk_that_tells_no_size_is_called_full](../../regressions/tests/devices/test_disk_that_tells_no_size_is_called_full.py) |
| phone-933 | closed | [the first send after a reboot did not reach a replaced phone](phone-933-first-send-after-a-reboot.md) | [test_first_send_after_a_reboot_fails](../../regressions/tests/devices/test_first_send_after_a_reboot_fails.py) |
| phone-1202 | **open** | [expired bundles behind a valid one each send a header](phone-1202-expired-behind-a-valid-bundle.md) |  |
| phone-1240 | closed | [lookouts take a relay's last open files, and phones are turned away](phone-1240-lookouts-shut-phones-out.md) | [test_lookouts_make_way_for_phones](../../regressions/tests/relays/test_lookouts_make_way_for_phones.py) |
| phone-1252 | closed | [no room was held for records that a merge carries](phone-1252-no-room-held-for-carried-records.md) | `nor_does_sweeping_the_records_that_a_merge_has_carried` |
| phone-1600 | closed | [a notice called a joiner no member](phone-1600-notice-calls-a-joiner-no-member.md) | `no_backup_sends_a_joiner_the_order_that_its_original_has_asked_to_block` |
| phone-1602 | **open** | [a phone that takes its link for slow dials dead relays first](phone-1602-slow-dials-stay-in-a-dead-zone.md) |  |
| phone-1661 | **open** | [at full size, a few connected phones stalled for up to 89 s (open)](phone-1661-a-few-phones-stall-for-a-minute.md) |  |
| phone-1681 | **open** | [a validity can end up to 6 s early, where the manual says 4 s (open)](phone-1681-a-validity-can-end-over-4-s-early.md) |  |
| phone-1740 | **open** | [a phone repeats its notes of given-up bundles without a pause](phone-1740-notes-are-repeated-without-a-pause.md) |  |
| phone-1761 | **open** | [a phone with a full disk forgets the time that it heard (open)](phone-1761-a-full-disk-loses-the-time.md) | `may_be_unsaved` |
| platform-1 | closed | [the library took Linux for granted](platform-1-linux-taken-for-granted.md) | [test_platforms](../../regressions/tests/test_platforms.py) |
| platform-2 | closed | [Python's waits held back signals, and its records printed as `Pending()`](platform-2-python-holds-back-signals.md) | [test_bindings](../../regressions/tests/test_bindings.py) |
| repair-821 | closed | [merges bring back the expired headers that a relay has dropped](repair-821-merges-bring-back-dropped-headers.md) | `no_merge_brings_back_the_ancestors_that_an_expired_header_stands_for`, `a_peer_leaves_out_the_ancestors_of_expired_headers_and_nothing_else` |
| restore-1 | closed | [Stored folders opened as a new network](restore-1-stored-folders-open-as-new.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-2 | closed | [A restore or a rollback forgot that a node was replaced](restore-2-replacement-forgotten.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-3 | closed | [Restoring one node deadlocked all three, or rolled the others back](restore-3-terms-of-two-histories.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-4 | closed | [A relay kept a void placement](restore-4-void-placement.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-5 | closed | [A retirement that exited with 3 never finished](restore-5-retirement-never-finished.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-6 | closed | [A relay never found the authority once all nodes were replaced](restore-6-relay-lost-after-replacements.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-7 | closed | [After a restore, the root key could be locked out](restore-7-root-key-locked-out.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-8 | closed | [An earlier release's backup revived an invite and a role, and moved a commit's time](restore-8-old-backup-undoes-changes.md) | `a_backup_of_0_1_0_revives_no_invite_and_no_role`, `a_commit_by_0_2_0_keeps_its_time` |
| restore-9 | closed | [Orders under a lost joining passed a roster, were dropped, or held their edge](restore-9-orders-under-a-lost-joining.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-10 | closed | [A replaced node could tell an operator *committed*](restore-10-replaced-node-says-committed.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-11 | closed | [Grants from a time that was later corrected delivered nothing](restore-11-grants-from-a-corrected-time.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-12 | limit | [After a rollback of the authority and one relay, a read bundle was *never handed*](restore-12-false-never-handed.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-13 | closed | [No revocation was taken while the time was unknown](restore-13-no-revocation-without-time.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-14 | closed | [A restore backdated the grants of 0.1.0](restore-14-backdated-grants.md) | `a_grant_of_0_1_0_that_relays_give_back_is_not_dated_before_it_was_made` |
| restore-15 | closed | [A backup from before a retirement never opened if the relays were lost too](restore-15-retired-keys-without-cards.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-16 | closed | [a retirement spared keys that the backup and all relays had lost](restore-16-retirement-spares-lost-keys.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-17 | **open** | [whoever has not heard of a retirement believes the key](restore-17-retirement-heard-from-nobody.md) | [test_stolen_node](../../regressions/tests/test_stolen_node.py) |
| restore-18 | closed | [a seized relay and a key in force can name the nodes to one that has just started](restore-18-forged-list-of-nodes.md) | `a_seized_relay_and_a_key_in_force_cannot_name_the_nodes` |
| restore-19 | closed | [a retirement that was cut short spared the key of a lost rotation](restore-19-retirement-is-two-requests.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-20 | closed | [after a retirement, one relay can be all that has a partition's devices](restore-20-one-copy-after-a-retirement.md) | `a_device_outlasts_the_log_and_the_one_custodian_that_saw_a_retirement` |
| restore-21 | **open** | [the key for names outlasts a retirement](restore-21-key-for-names.md) | `a_retirement_ends_the_key_for_names_too` |
| restore-29 | closed | [a node's stored copy never rejoined once both other nodes were replaced](restore-29-stored-copy-never-rejoins.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-30 | closed | [a revocation was dropped while half of the relays were unheard](restore-30-revocation-before-the-hearing.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-31 | closed | [`confirm-time` exited with 1, though it had set the time](restore-31-confirmed-time-called-refused.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-32 | closed | [An abandoned replacement locked operators out](restore-32-saved-learner.md) | [test_upkeep](../../regressions/tests/test_upkeep.py) |
| restore-33 | closed | [After the time was set back, earlier acts counted as later](restore-33-order-after-the-time-is-set-back.md) | [test_recovery](../../regressions/tests/test_recovery.py), [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| restore-34 | closed | [After a wrong step forward was undone, a release freed nothing new](restore-34-undone-step-stops-releases.md) | [test_steps_in_time](../../regressions/tests/test_steps_in_time.py) |
| restore-40 | closed | [a kept `revoke --issued-by` stopped the authority for good](restore-40-kept-revocation-deadlock.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-41 | closed | [after a rollback, a kept revocation hit the name's next phone](restore-41-kept-revocation-after-rollback.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-42 | closed | [a write-off let a rolled-back authority open without a committed revocation](restore-42-write-off-shortens-the-hearing.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-43 | closed | [a key that was newer than the backup could not revoke until the relays were heard](restore-43-newer-key-not-kept.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-44 | closed | [a revocation lapsed if the nodes and one relay that saved it were rolled back](restore-44-one-saver-rolled-back.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-45 | closed | [a rollback that looks like a power cut](restore-45-rollback-like-a-power-cut.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-53 | closed | [a list with a title or a second column was not kept through a hearing](restore-53-list-not-kept.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-54 | closed | [during a restore, one revoked name voided a revocation](restore-54-revoked-name-voids-a-list.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-55 | closed | [a revocation was dropped while a slow relay gave back what it had](restore-55-slow-answer-drops-a-revocation.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-56 | closed | [a restore never ended over slow links](restore-56-restore-over-slow-links.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-57 | closed | [one bad bit kept the authority shut while a relay was dead](restore-57-one-bit-shuts-the-authority.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-58 | closed | [a relay that came back from another host with its data was taken for rolled back](restore-58-newer-disk-taken-for-old.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-60 | closed | [`--issued-by` under a key that is newer than the backup is not kept](restore-60-issued-by-under-a-new-key-is-not-kept.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-61 | closed | [a stolen key's kept request overtakes an earlier `operator revoke`](restore-61-a-kept-request-overtakes-operator-revoke.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-62 | closed | [a request that was refused for its role acts after a rollback](restore-62-a-refused-request-acts-after-a-rollback.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-63 | closed | [a list that is cut off in a name is checked against the old log](restore-63-a-cut-list-is-checked-against-the-old-log.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-64 | closed | [an expired key leaves empty revocations](restore-64-an-expired-key-leaves-revocations.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-65 | closed | [a second restore drops a kept request](restore-65-a-second-restore-drops-a-kept-request.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-80 | closed | [a restore forgot that the time was set back](restore-80-restore-forgets-a-step-back.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| restore-81 | closed | [`--since` revoked what was issued earlier and dated ahead](restore-81-since-selects-what-is-dated-ahead.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| restore-82 | closed | [a release misses mail that arrived while the time was ahead](restore-82-release-misses-mail-stamped-ahead.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| restore-90 | closed | [a node from an earlier history won an election, if the histories were under a second apart](restore-90-old-history-wins-an-election.md) | `a_new_history_is_told_from_one_that_began_a_moment_before` |
| restore-100 | closed | [during a restore, `--since 12h` counted back from the backup](restore-100-since-counts-back-from-the-backup.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-110 | closed | [a restore forgot that the time had been behind, and a release freed a thief's mail](restore-110-restore-forgets-a-lag.md) | `a_restore_does_not_forget_that_the_time_was_behind` |
| restore-120 | closed | [a new node restarted for ever after `authority replace`](restore-120-a-new-node-restarts-for-ever.md) | [test_recovery](../../regressions/tests/test_recovery.py), [test_stolen_node](../../regressions/tests/test_stolen_node.py) |
| restore-121 | closed | [a stored folder never rejoined once both other nodes had moved](restore-121-a-stored-folder-after-moves.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-123 | closed | [`relay write-off` said that most relays were dead, just after a restore](restore-123-write-off-calls-unheard-relays-dead.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-124 | closed | [`North` beside `north` counted as a second zone](restore-124-a-zone-in-two-spellings.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-130 | closed | [after a step back, a release by the time of a theft freed the thief's mail](restore-130-release-after-a-step-frees-forgeries.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| restore-131 | closed | [`--since` still revoked good devices if the key was lost before the time was corrected](restore-131-since-before-the-correction.md) | `since_destroys_nothing_good_if_the_key_was_lost_before_the_correction_either` |
| restore-140 | closed | [during a restore, a whole list with no last line break could be dropped](restore-140-whole-list-only-kept.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-141 | closed | [the last admin's kept revocation of itself locked it out of a restore](restore-141-last-admin-locks-itself-out.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-142 | closed | [a restore revives a request that only a dead leader had logged](restore-142-uncommitted-kept-request.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-143 | closed | [a kept revocation is dropped if its key ends before the restore does](restore-143-kept-request-ends-with-its-key.md) | [test_held_up](../../regressions/tests/test_held_up.py) |
| restore-150 | closed | No file of its own | [test_late_disks](../../regressions/tests/test_late_disks.py) |
| restore-152 | closed | [a disk that a relay left behind at another host passes for intact](restore-152-disk-left-behind.md) |  |
| restore-161 | closed | [a seized node that is still a member can lead, and hide a revocation](restore-161-seized-member-leads.md) |  |
| restore-162 | **open** | [a stolen key in force forges placements and grants](restore-162-key-in-force-forges-papers.md) |  |
| restore-163 | closed | [a forged placement hides a replacement from nodes that start from older folders](restore-163-replacement-hidden.md) |  |
| restore-170 | closed | [`authority resume` can forget a committed revocation](restore-170-resume-forgets-a-revocation.md) |  |
| restore-180 | closed | [a bundle passes a revocation whose grant a restore has lost](restore-180-lost-grant-between-revocations.md) |  |
| restore-200 | closed | [a held-up replacement, leaving, roster or preview closes nothing](restore-200-held-up-restriction-closes-nothing.md) | [test_consoles_revocation_in_a_blackout_closes_nothing](../../regressions/tests/recovery/test_consoles_revocation_in_a_blackout_closes_nothing.py), [test_held_up_replacement_or_leaving_closes_nothing](../../regressions/tests/recovery/test_held_up_replacement_or_leaving_closes_nothing.py), [test_leaver_in_a_blackouts_roster_collects](../../regressions/tests/recovery/test_leaver_in_a_blackouts_roster_collects.py), [test_repeat_of_a_held_up_command_opens_deliveries](../../regressions/tests/recovery/test_repeat_of_a_held_up_command_opens_deliveries.py) |
| restore-201 | closed | [`revoke --yes` leaves no mark early in a hearing, at rebuilt nodes, or with a list under a newer key](restore-201-revocation-leaves-no-mark.md) | [test_list_with_notes_under_a_newer_key_closes_nothing](../../regressions/tests/recovery/test_list_with_notes_under_a_newer_key_closes_nothing.py), [test_long_list_under_a_newer_key_closes_nothing](../../regressions/tests/recovery/test_long_list_under_a_newer_key_closes_nothing.py), [test_repeat_of_a_held_up_command_opens_deliveries](../../regressions/tests/recovery/test_repeat_of_a_held_up_command_opens_deliveries.py), [test_revocation_at_rebuilt_nodes_closes_nothing](../../regressions/tests/recovery/test_revocation_at_rebuilt_nodes_closes_nothing.py), [test_revocation_early_in_a_hearing_closes_nothing](../../regressions/tests/recovery/test_revocation_early_in_a_hearing_closes_nothing.py) |
| restore-202 | closed | [a change of role drops a mark, and a stolen key gives up its own revocation](restore-202-mark-dropped-by-a-key.md) | [test_change_of_role_drops_a_held_up_revocation](../../regressions/tests/recovery/test_change_of_role_drops_a_held_up_revocation.py), [test_stolen_key_gives_up_its_own_revocation](../../regressions/tests/recovery/test_stolen_key_gives_up_its_own_revocation.py) |
| restore-203 | closed | [a second restore forgets a held-up revocation](restore-203-second-restore-forgets-marks.md) | [test_second_restore_forgets_a_held_up_revocation](../../regressions/tests/recovery/test_second_restore_forgets_a_held_up_revocation.py), [test_second_restore_keeps_what_one_node_had_held_up](../../regressions/tests/recovery/test_second_restore_keeps_what_one_node_had_held_up.py) |
| restore-204 | closed | [`status` says to repeat a revocation that a restore has revived](restore-204-revived-mark-advice.md) | [test_restore_revives_a_settled_held_up_revocation](../../regressions/tests/recovery/test_restore_revives_a_settled_held_up_revocation.py) |
| restore-205 | closed | [a void key, or one for another mission, stops all deliveries](restore-205-void-key-stops-deliveries.md) | [test_key_for_one_mission_stops_all_deliveries](../../regressions/tests/recovery/test_key_for_one_mission_stops_all_deliveries.py), [test_revoked_key_stops_all_deliveries](../../regressions/tests/recovery/test_revoked_key_stops_all_deliveries.py) |
| restore-206 | closed | [a revocation in a slow election stops all deliveries](restore-206-slow-election-leaves-a-mark.md) | [test_revocation_in_a_slow_election_stops_all_deliveries](../../regressions/tests/recovery/test_revocation_in_a_slow_election_stops_all_deliveries.py) |
| restore-207 | closed | [after a power cut, the authority waits for a relay that was written off or revoked](restore-207-blackout-waits-for-a-gone-relay.md) | [test_blackout_waits_for_a_relay_that_is_gone_for_good](../../regressions/tests/recovery/test_blackout_waits_for_a_relay_that_is_gone_for_good.py) |
| restore-208 | closed | [on full disks, a backup or a replacement ends the authority](restore-208-full-disks-end-the-authority.md) | [test_backup_on_full_disks_ends_the_authority](../../regressions/tests/recovery/test_backup_on_full_disks_ends_the_authority.py), [test_replacement_ends_nodes_with_full_disks](../../regressions/tests/recovery/test_replacement_ends_nodes_with_full_disks.py), [test_snapshots_on_disks_that_fill](../../regressions/tests/recovery/test_snapshots_on_disks_that_fill.py), [test_status_is_well_while_every_nodes_disk_is_full](../../regressions/tests/recovery/test_status_is_well_while_every_nodes_disk_is_full.py) |
| restore-209 | closed | [a restore under `sudo` left the nodes unable to start](restore-209-restore-under-sudo.md) | [test_restore_under_sudo_leaves_nodes_unable_to_start](../../regressions/tests/recovery/test_restore_under_sudo_leaves_nodes_unable_to_start.py) |
| restore-210 | closed | [commands refuse a replaced node that a restore has brought back](restore-210-commands-refuse-a-node-that-is-back.md) | [test_commands_refuse_a_node_that_a_restore_brought_back](../../regressions/tests/recovery/test_commands_refuse_a_node_that_a_restore_brought_back.py) |
| restore-211 | closed | [a restore emptied an earlier revocation's report](restore-211-restore-empties-a-report.md) | [test_restore_empties_an_earlier_revocations_report](../../regressions/tests/recovery/test_restore_empties_an_earlier_revocations_report.py) |
| restore-212 | closed | [a write-off that was done exited with 3](restore-212-write-off-called-unfinished.md) | [test_manual_denies_that_a_pending_revocation_is_carried_out](../../regressions/tests/recovery/test_manual_denies_that_a_pending_revocation_is_carried_out.py), [test_write_off_that_is_done_is_called_unfinished](../../regressions/tests/recovery/test_write_off_that_is_done_is_called_unfinished.py) |
| restore-213 | closed | [no metric told of a key that was about to end](restore-213-notes-in-no-metric.md) | [test_notes_of_status_are_in_no_metric](../../regressions/tests/recovery/test_notes_of_status_are_in_no_metric.py) |
| restore-214 | closed | [grants ended late after a blackout with the time ahead](restore-214-late-ends-after-a-blackout.md) | `a_grant_ends_during_a_power_cut_though_the_time_was_ahead`, `the_signed_time_never_goes_back_and_operators_see_utc` |
| restore-215 | closed | [a time that was behind let revoked mail go on a new grant](restore-215-old-sender-revives-mail.md) | `a_revocations_time_follows_a_step_only_for_a_sender_that_reads_none`, `a_restore_does_not_lower_the_sum_of_steps` |
| restore-216 | **open** | [after a power cut, one dead relay stops deliveries until it is written off](restore-216-blackout-waits-for-a-dead-relay.md) | [test_recovery](../../regressions/tests/test_recovery.py) |
| restore-217 | limit | [after a power cut, reports call what was queued before it *unknown*](restore-217-unknown-after-a-power-cut.md) | `a_plain_power_cut_puts_nothing_in_doubt` |
| restore-218 | closed | [an election beside slow disks stops deliveries](restore-218-slow-election.md) | [test_elections_beside_slow_disks_and_long_commands](../../regressions/tests/recovery/test_elections_beside_slow_disks_and_long_commands.py) |
| restore-220 | closed | [a passing error at a node's start erases its log](restore-220-passing-error-erases-a-log.md) | [test_passing_error_at_its_start_erases_a_nodes_log](../../regressions/tests/recovery/test_passing_error_at_its_start_erases_a_nodes_log.py) |
| restore-221 | closed | [`authority list --save` under `sudo` ended the daily backups](restore-221-save-under-sudo.md) | [test_saving_the_nodes_under_sudo_ends_the_daily_backups](../../regressions/tests/recovery/test_saving_the_nodes_under_sudo_ends_the_daily_backups.py) |
| restore-222 | closed | [the upgrade's only backup needed the root key](restore-222-backup-before-the-rotation.md) | [test_upgrades_only_backup_needs_the_root_key](../../regressions/tests/recovery/test_upgrades_only_backup_needs_the_root_key.py) |
| restore-230 | closed | [a late keyed repeat in an outage stops all deliveries](restore-230-late-keyed-repeat-stops-deliveries.md) | [test_late_keyed_repeat_stops_all_deliveries](../../regressions/tests/recovery/test_late_keyed_repeat_stops_all_deliveries.py) |
| restore-231 | closed | [a restore of only two nodes can forget a held-up revocation](restore-231-restore-of-two-nodes-forgets-marks.md) | [test_restore_of_two_nodes_forgets_a_held_up_revocation](../../regressions/tests/recovery/test_restore_of_two_nodes_forgets_a_held_up_revocation.py) |
| restore-232 | closed | [a stolen key repeats a held-up suspension, and undoes it](restore-232-stolen-key-undoes-a-held-up-suspension.md) | [test_stolen_key_repeats_and_undoes_a_held_up_suspension](../../regressions/tests/recovery/test_stolen_key_repeats_and_undoes_a_held_up_suspension.py) |
| restore-233 | closed | [a nearly full follower refuses a snapshot that fits](restore-233-follower-refuses-a-snapshot-that-fits.md) | [test_snapshots_on_disks_that_fill](../../regressions/tests/recovery/test_snapshots_on_disks_that_fill.py) |
| restore-234 | closed | [a disk that fills while a snapshot is installed ends the follower](restore-234-disk-fills-as-a-snapshot-is-installed.md) | [test_snapshots_on_disks_that_fill](../../regressions/tests/recovery/test_snapshots_on_disks_that_fill.py) |
| restore-235 | closed | [wiping all three nodes forgets a held-up revocation](restore-235-wiping-all-nodes-forgets-marks.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-236 | closed | [a held-up sync, or the console's dialog, closes nothing](restore-236-held-up-sync-closes-nothing.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-237 | closed | [a revived request can pass for fresh](restore-237-revived-mark-passes-for-fresh.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-238 | closed | [some keys with no right stop all deliveries](restore-238-keys-without-a-right-stop-deliveries.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-239 | closed | [large restrictions end nodes with full disks](restore-239-large-restrictions-spend-the-reserve.md) | [test_large_restrictions_end_nodes_with_full_disks](../../regressions/tests/recovery/test_large_restrictions_end_nodes_with_full_disks.py) |
| restore-240 | closed | [a repeated replacement is told that nothing is closed](restore-240-logged-replacement-is-called-unheard.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-241 | closed | [a late keyed list in a restore passes for a fresh request](restore-241-late-keyed-list-passes-for-fresh.md) | [test_late_keyed_repeat_stops_all_deliveries](../../regressions/tests/recovery/test_late_keyed_repeat_stops_all_deliveries.py) |
| restore-242 | closed | [after a restore, a late repeat lifts the mark for the name's next phone](restore-242-late-repeat-lifts-the-next-phones-mark.md) | [test_late_keyed_repeat_stops_all_deliveries](../../regressions/tests/recovery/test_late_keyed_repeat_stops_all_deliveries.py) |
| restore-300 | closed | [after a restore, a replacement is taken for the repeat of an older one](restore-300-replacement-is-taken-for-an-older-one.md) | [test_replacement_is_mistaken_after_an_outage](../../regressions/tests/recovery/test_replacement_is_mistaken_after_an_outage.py) |
| restore-320 | closed | [a node that missed the upgrade splits the authority](restore-320-node-that-missed-the-upgrade.md) | [test_node_that_missed_the_upgrade_splits_the_authority](../../regressions/tests/recovery/test_node_that_missed_the_upgrade_splits_the_authority.py) |
| restore-360 | limit | [a time that is ahead hides part of a blackout (open)](restore-360-time-ahead-hides-an-outage.md) | `it_does_too_if_the_cut_is_longer_than_the_error` |
| restore-361 | closed | [a sender on 0.4.0 revives mail while the time is behind (open)](restore-361-old-sender-before-a-correction.md) | `a_sender_that_reads_no_steps_is_never_told_too_early_a_time_of_a_revocation` |
| restore-420 | closed | [a console that is opened in a blackout has no button to revoke](restore-420-console-opened-in-a-blackout-has-no-buttons.md) | `a_console_that_is_opened_after_a_blackout_can_keep_deliveries_closed` |
| restore-421 | closed | [a key for one mission stops all deliveries by a `grant sync`](restore-421-key-for-one-mission-closes-by-a-grant-sync.md) | `a_key_for_one_mission_closes_nothing_by_a_sync_of_all_grants` |
| restore-422 | closed | [a job's older roster settles another admin's held-up sync](restore-422-older-roster-settles-another-admins-sync.md) | `another_admins_sync_is_no_repeat` |
| restore-423 | closed | [a `grant sync` whose file lacks its last line break closes nothing](restore-423-open-ended-grant-sync-closes-nothing.md) | [test_grant_sync_without_a_last_line_break_closes_nothing](../../regressions/tests/recovery/test_grant_sync_without_a_last_line_break_closes_nothing.py) |
| restore-424 | closed | [a mission's later end passes for the repeat of an earlier one](restore-424-later-end-passes-for-a-repeat.md) | `a_later_end_of_a_mission_is_no_repeat` |
| restore-425 | closed | [an older roster under the same key settles a held-up sync](restore-425-older-roster-under-the-same-key.md) | [test_older_roster_under_the_same_key_settles_a_held_up_sync](../../regressions/tests/recovery/test_older_roster_under_the_same_key_settles_a_held_up_sync.py) |
| restore-440 | closed | [a relay vouches for a purged edge once its revocation has a new number](restore-440-renumbered-revocation-is-vouched-after-the-purge.md) | `testimony_on_a_renumbered_revocation_counts_what_waited_or_admits_the_purge`, `a_revocation_that_comes_ahead_of_a_renumbered_one_admits_that_ones_purge` |
| restore-520 | closed | [a running admin API keeps a replaced node](restore-520-admin-api-keeps-a-replaced-node.md) | [test_admin_api_keeps_a_replaced_node](../../regressions/tests/recovery/test_admin_api_keeps_a_replaced_node.py) |
| restore-540 | closed | [a wipe of all nodes before any relay is up forgets a held-up revocation](restore-540-wipe-before-any-relay-is-up.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-541 | closed | [the relays' copy leaves out held-up requests beyond 256 KiB](restore-541-relays-copy-leaves-marks-out.md) | `a_wipe_forgets_nothing_though_more_is_held_up_than_relays_can_keep`, `a_short_copy_adds_nothing_to_a_log_that_has_it_all` |
| restore-542 | closed | [other operators' commands refuse a replaced node that the root key has vouched for](restore-542-other-operators-refuse-a-node-that-is-back.md) | `a_replaced_node_is_believed_once_the_root_key_has_vouched_for_it_on_a_later_card` |
| restore-543 | closed | [`status` calls a relay that has lost its power "heard again"](restore-543-dead-relay-is-heard-again.md) | `status_does_not_say_of_a_relay_that_has_lost_its_power_that_it_is_heard_again` |
| restore-544 | closed | [beyond 64 of a relay's phones, a committed revocation had no signed word for them](restore-544-many-revoked-phones-get-no-word.md) | `no_revocation_of_many_phones_commits_before_their_custodians_have_all_cards` |
| restore-545 | **open** | [a report can leave out a copy that was handed over just before two faults (open)](restore-545-copy-is-handed-over-at-once.md) | `a_copy_is_handed_over_only_once_another_disk_has_it` |
| restore-621 | closed | [a command hung on a key from a named pipe](restore-621-key-from-a-pipe-hangs.md) | [test_command_hangs_on_a_key_from_a_pipe](../../regressions/tests/recovery/test_command_hangs_on_a_key_from_a_pipe.py) |
| restore-640 | closed | [a held-up list undoes a later leaving](restore-640-held-up-list-undoes-a-later-leaving.md) | [test_held_up_roster_undoes_a_later_leaving](../../regressions/tests/recovery/test_held_up_roster_undoes_a_later_leaving.py) |
| restore-641 | closed | [`status` advises giving up the newer list](restore-641-status-advises-giving-up-the-newer-list.md) | `status_names_lists_in_their_order_and_calls_none_done` |
| restore-642 | closed | [a large revocation's cards stop all mail, and hold a stolen phone's commit up](restore-642-cards-crowd-out-leases.md) | `a_stolen_phones_commit_waits_for_no_other_revocations_cards`, `no_revocation_of_many_phones_commits_before_their_custodians_have_all_cards` |
| restore-643 | closed | [saving the list of nodes in a restore makes an old card pass for a new one](restore-643-saving-the-nodes-in-a-restore.md) | [test_saving_the_nodes_in_a_restore_revives_an_old_card](../../regressions/tests/recovery/test_saving_the_nodes_in_a_restore_revives_an_old_card.py) |
| restore-693 | closed | [a late keyed leaving in a restore stopped all deliveries](restore-693-late-keyed-leaving-stops-deliveries.md) |  |
| restore-750 | closed | [a leaving loses its turn with its leader](restore-750-leaving-loses-its-turn-with-its-leader.md) | `a_leaving_keeps_its_turn_if_its_leader_fails_just_after_logging_it`, `so_does_a_leaving_of_one_who_is_out_until_the_held_up_list_is_repeated` |
| restore-752 | closed | [a held-up sync stops all mail](restore-752-held-up-sync-stops-all-mail.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-770 | **open** | [a large revocation was called committed before slow feeds had brought its cards](restore-770-committed-before-slow-feeds-had-the-cards.md) | `a_revocation_of_many_phones_is_not_called_committed_before_slow_feeds_have_brought_the_cards`, `full_disks_hold_a_revocation_of_many_phones_up_for_one_lease` |
| restore-773 | **open** | [a restore empties a report whose witnesses have kept no testimony (open)](restore-773-testimony-goes-with-its-relays.md) | `a_report_outlasts_a_restore_though_no_relay_has_its_own_testimony` |
| restore-840 | closed | [a keyed leaving behind a held-up roster could not be repeated](restore-840-keyed-leaving-loses-its-turn.md) | [test_keyed_leaving_loses_its_turn](../../regressions/tests/recovery/test_keyed_leaving_loses_its_turn.py) |
| restore-841 | closed | [the late repeat of an unanswered leaving keeps deliveries closed after a restore](restore-841-unanswered-leaving-keeps-deliveries-closed.md) | [test_keyed_leaving_loses_its_turn](../../regressions/tests/recovery/test_keyed_leaving_loses_its_turn.py) |
| restore-940 | closed | [a phone that is revoked while no leader answers collects when the nodes start](restore-940-revocation-with-no-leader-holds-nothing.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-941 | **open** | [a request whose keepers are all unheard holds nothing](restore-941-unheard-keepers-hold-nothing.md) |  |
| restore-942 | closed | [a repeat is advised while the relays are being heard](restore-942-repeat-advised-during-a-hearing.md) | [test_limits_of_held_up_requests](../../regressions/tests/recovery/test_limits_of_held_up_requests.py) |
| restore-995 | closed | [a relay that comes back to an open reign gets its lease before the request that it keeps holds anything](restore-995-returning-relay-is-leased-before-its-request-is-weighed.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-996 | closed | [a kept roster that would be refused holds nobody, not even those who have surely left](restore-996-kept-roster-with-a-bad-cell-holds-no-leaver.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-997 | closed | [a leaver whose leaving is held up gets the orders of a member who joins meanwhile](restore-997-held-leaver-gets-a-new-members-orders.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-998 | closed | [relays keep long requests for a key that they know to be revoked](restore-998-relays-keep-a-revoked-keys-requests.md) | [test_revocation_while_no_leader_answers](../../regressions/tests/recovery/test_revocation_while_no_leader_answers.py) |
| restore-999 | closed | [a new edge to a leaver whose leaving was held up was open for a moment](restore-999-new-edge-to-a-held-leaver-is-open-for-a-moment.md) | `no_relay_hears_of_a_new_members_edge_to_the_leaver_before_its_hold` |
| restore-1061 | closed | [a long command deposes the leader](restore-1061-long-command-causes-an-election.md) | [test_elections_beside_slow_disks_and_long_commands](../../regressions/tests/recovery/test_elections_beside_slow_disks_and_long_commands.py) |
| restore-1062 | closed | [a revocation during an election beside a slow disk stopped deliveries for 10 to 15 s](restore-1062-revocation-lengthens-a-slow-election.md) | `a_revocation_does_not_lengthen_that_election` |
| restore-1241 | closed | [a command that a new leader resumes can wait too long for a slow relay](restore-1241-skipped-numbers-count-as-rows.md) | `numbers::tests::skipped_numbers_do_not_count_as_given` |
| restore-1521 | closed | [a restore in the middle of a hub's replacement left its new phone without explicit edges](restore-1521-a-restore-strands-a-hubs-explicit-edges.md) | `a_restore_in_the_middle_of_a_replacement_loses_no_explicit_edge` |
| restore-1522 | closed | [a returning member's edge to a leaver whose leaving was held up was open for a moment](restore-1522-a-returning-member-reopens-an-edge-to-a-held-leaver.md) | `a_member_who_returns_reopens_no_edge_to_one_whose_leaving_is_held_up` |
| restore-1523 | closed | [a hub's leaving that an outage had interrupted held nothing](restore-1523-a-half-done-leaving-of-a-hub-is-not-held.md) | `a_kept_request_holds_the_edges_that_its_interrupted_first_try_has_left_open` |
| restore-1524 | closed | [a restore lost the rest of a hub's leaving](restore-1524-a-restore-loses-the-rest-of-a-hubs-leaving.md) | `a_restore_in_the_middle_of_a_leaving_leaves_no_edge_open_behind_a_kept_request_or_a_repeat` |
| restore-1622 | closed | [the repeat of a release said *committed*, and released nothing](restore-1622-repeat-of-an-emptied-release.md) | `the_repeat_of_a_release_that_a_restore_has_emptied_releases` |
| restore-1623 | closed | [the repeat of a replacement blamed another request, and invited no phone](restore-1623-repeat-of-a-replacement-without-its-card.md) | `the_repeat_of_a_replacement_whose_new_card_a_restore_has_lost_invites_the_phone` |
| restore-1631 | closed | [a limited key lost its say over someone whose return a restore had cut short](restore-1631-a-return-without-its-card.md) | `a_limited_key_still_decides_about_one_whose_return_a_restore_has_left_without_its_card`, `the_repeat_of_a_sync_that_was_bringing_a_leaver_back_ends_as_one_try_would` |
| restore-1634 | **open** | [after a restore, a sync's repeat can leave a returner's edge held](restore-1634-a-syncs-repeat-leaves-an-edge-held.md) |  |
| restore-1637 | closed | [after a restore, a kept sync did not hold the rest of a hub's leaving](restore-1637-a-kept-sync-misses-a-hubs-last-part.md) | `a_kept_sync_holds_the_edges_that_tending_leaves_to_a_remainder_during_its_dry_run` |
| restore-1638 | **open** | [after a restore, a release can free mail that a narrower rule holds](restore-1638-a-release-passes-a-narrower-rule.md) |  |
| roster-1 | closed | [A hire date of `15-Mar-98` kept a leaver in](roster-1-two-digit-hire-year.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-2 | closed | [`Fired` and `Formerly employed` meant "stays"](roster-2-status-half-understood.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-3 | closed | [`yes` under `Left`, and a second column of last days, were ignored](roster-3-unread-columns.md) | [test_roster_histories](../../regressions/tests/test_roster_histories.py), [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-4 | closed | [Two ditto marks hid the rows between them](roster-4-ditto-marks.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-5 | closed | [A `Pre-hire` row gave a leaver's phone to a new hire](roster-5-future-hire-takes-a-phone.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-6 | closed | [Two people in one file shared a phone](roster-6-two-people-one-phone.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-7 | closed | [`revoke` and `quarantine discard` picked one of two namesakes](roster-7-namesake-picked.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-8 | closed | [A namesake brought a leaver's phone back](roster-8-namesake-revives-a-phone.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-9 | closed | [A file cut before its last status brought a leaver back](roster-9-cut-before-the-status.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-10 | closed | [A relisted lead came back as a member, and an import dropped `lead`](roster-10-leads-lost.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-11 | closed | [`--date-order` was ignored for dates with dots](roster-11-dotted-dates-and-bare-m.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-12 | closed | [Five kinds of input were misread with exit 0](roster-12-misread-with-exit-0.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-13 | closed | [A reused id with a like name passed for a marriage](roster-13-reused-id-like-name.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-14 | closed | [Two look-alike missions that were added at once both passed](roster-14-look-alike-missions-race.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-15 | closed | [A file cut in its last name put another phone into the mission](roster-15-cut-in-the-last-name.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-16 | closed | [An empty status column brought every leaver's phone back](roster-16-empty-status-column.md) | [test_roster_histories](../../regressions/tests/test_roster_histories.py), [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-17 | closed | [Rows above the header were dropped without a word](roster-17-rows-above-the-header.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-18 | closed | [a hire who withdrew long before her first day is taken for a rehire](roster-18-offer-withdrawn-long-before.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-19 | closed | [`26-12-31` was read as 26 December 2031](roster-19-short-year-in-front.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-20 | closed | [a name behind a chat's code fence was dropped](roster-20-name-behind-a-code-fence.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-21 | closed | [an everyday word made a column of leavers harmless](roster-21-everyday-word-in-a-heading.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-22 | closed | [a grant's row counted though it said `Revoked`, or began in nine years](roster-22-grants-that-are-not-in-force.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-23 | closed | [an old last day with a short year in front can pass for one to come](roster-23-lone-old-date.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-24 | closed | [a grant that said `Approved: TBD` was made at once](roster-24-unapproved-grants.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-25 | closed | [a grant's column in unknown words is passed over](roster-25-unknown-words-in-grants.md) | [test_rosters](../../regressions/tests/test_rosters.py) |
| roster-200 | closed | [a last day with a time ended 24 hours late](roster-200-last-day-with-a-time.md) | [test_last_day_with_a_time_keeps_a_leaver](../../regressions/tests/permission/test_last_day_with_a_time_keeps_a_leaver.py) |
| roster-201 | closed | [a mapping in Windows-1252 kept a leaver in](roster-201-mapping-in-a-code-page.md) | [test_mapping_in_a_code_page_keeps_a_leaver](../../regressions/tests/permission/test_mapping_in_a_code_page_keeps_a_leaver.py) |
| roster-202 | closed | [a grant opened up to 14 hours before its `valid_from`](roster-202-grant-opens-early.md) | [test_grant_opens_hours_before_its_valid_from](../../regressions/tests/permission/test_grant_opens_hours_before_its_valid_from.py) |
| roster-203 | closed | [importing an old file again undid a demotion](roster-203-import-undoes-a-demotion.md) | [test_repeated_import_undoes_a_demotion](../../regressions/tests/permission/test_repeated_import_undoes_a_demotion.py) |
| roster-204 | closed | [a sync gave no hint that it had moved a phone by name alone](roster-204-namesake-without-ids.md) | [test_roster_without_ids_gives_a_leaver_her_namesakes_orders](../../regressions/tests/permission/test_roster_without_ids_gives_a_leaver_her_namesakes_orders.py) |
| roster-230 | closed | [a day's offset was read as its time](roster-230-days-offset-read-as-a-time.md) | [test_days_offset_is_read_as_a_time](../../regressions/tests/permission/test_days_offset_is_read_as_a_time.py) |
| roster-231 | closed | [a drafted mapping was refused](roster-231-drafted-mapping-refused.md) | [test_drafted_mapping_is_refused](../../regressions/tests/permission/test_drafted_mapping_is_refused.py) |
| roster-232 | closed | [a rehire for one day never ended](roster-232-rehire-for-one-day.md) | [test_rehire_for_one_day_never_ends](../../regressions/tests/permission/test_rehire_for_one_day_never_ends.py) |
| roster-260 | closed | [a rehire and a last day are compared on two clocks](roster-260-rehire-on-another-clock.md) | [test_rehire_and_last_day_on_two_clocks](../../regressions/tests/permission/test_rehire_and_last_day_on_two_clocks.py) |
| roster-261 | closed | [a day for never, with an offset, makes a leaver](roster-261-never-with-an-offset.md) | [test_never_with_an_offset_makes_a_leaver](../../regressions/tests/permission/test_never_with_an_offset_makes_a_leaver.py) |
| roster-262 | closed | [a western offset is still read as a time](roster-262-western-offset-read-as-a-time.md) | [test_western_offset_is_still_read_as_a_time](../../regressions/tests/permission/test_western_offset_is_still_read_as_a_time.py) |
| roster-606 | closed | [a fast clock took live invites out of their file](roster-606-fast-clock-drops-live-invites.md) | `a_fast_clock_takes_no_live_invite_out_of_the_file` |
| roster-1500 | closed | [a default lead kept in a leaver whom the directory parks in a new unit](roster-1500-default-lead-keeps-a-parked-leaver-in.md) | `a_new_unit_of_any_name_gets_no_default_lead_unasked_and_its_movers_are_held`, `a_new_team_keeps_no_leaver_from_being_held_and_only_the_first_roster_founds_unasked` |
| roster-1501 | closed | [an operator's revocation after the sync's did not stop a new phone](roster-1501-revoking-a-revoked-leaver-changes-nothing.md) | `a_return_brings_no_new_phone_for_one_that_an_operator_has_revoked_after_the_sync` |
| roster-1502 | closed | [a default lead that was out of use still counted as one](roster-1502-revoked-default-lead.md) | `a_default_lead_that_cannot_send_waives_no_guard_and_is_named` |
| roster-1540 | closed | [a sync leaves a joiner in the mission that another request has just given her](roster-1540-joiner-that-another-request-has-added.md) | `a_sync_moves_a_joiner_whom_another_request_has_added_since_its_rows_were_read`, `a_sync_moves_no_joined_phone_that_its_rows_were_not_checked_against`, `a_sync_that_overtakes_another_still_decides_the_missions_of_that_ones_joiners` |
| roster-1621 | closed | [an ordinary day of a small organization looked like a damaged file](roster-1621-two-leavers-stop-a-small-sync.md) | `two_who_leave_a_team_where_all_talk_are_an_ordinary_day_but_four_or_a_server_are_not`, `no_guard_stops_a_day_on_which_two_leave_the_one_team_where_all_talk` |
| roster-1630 | closed | [a leaver's return reopened an edge to someone whom the roster lacked](roster-1630-a-return-reopens-an-edge-to-the-unlisted.md) | `a_leavers_return_reopens_no_edge_to_someone_whom_the_roster_lacks` |
| roster-1632 | closed | [the repeat of an operator's revocation waited only for the sync's](roster-1632-a-repeat-waits-for-the-syncs-revocation.md) | `a_repeat_of_an_operators_revocation_after_the_syncs_waits_for_the_operators` |
| roster-1633 | **open** | [a revocation that crosses a sync's new phone misses it](roster-1633-revocation-crosses-a-new-phone.md) |  |
| roster-1636 | **open** | [someone whom one sync appoints, and an overlapping one leaves out, returns as a plain member](roster-1636-an-overtaken-lead-returns-as-a-member.md) |  |
| roster-1762 | closed | [a new team could keep a leaver from being suspended](roster-1762-a-new-team-frees-a-leaver-at-the-limit.md) | `a_new_team_keeps_no_leaver_from_being_held_where_the_two_limits_differ` |
| truth-1 | closed | [A report called read bundles expired](truth-1-read-bundles-reported-expired.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-2 | closed | [A sender heard *expired* of a bundle that was read](truth-2-skips-believed.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-3 | closed | [`cancel` blocked nothing](truth-3-cancel-blocked-nothing.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-4 | closed | [A standby's repeat outlived its order](truth-4-repeat-outlives-its-order.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-5 | closed | [A bundle that expired behind a closed edge stayed queued](truth-5-expired-stays-queued.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-6 | closed | [A report left out what was read from a restored sender](truth-6-report-misses-a-branch.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-7 | closed | [A restored sender's old order passed for its newest](truth-7-old-order-passes-for-the-newest.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-8 | closed | [A bundle that was given up goes after a restore](truth-8-given-up-bundle-goes.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-9 | closed | [A valid copy was dropped for another copy's earlier date](truth-9-valid-copy-dropped.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-10 | closed | [*Caught up* came without a renewed edge's bundle](truth-10-caught-up-after-a-renewal.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-11 | closed | [`status` was content while mail was stuck](truth-11-status-counts-relays-that-cannot-help.md) | `a_relay_that_runs_but_saves_nothing_counts_as_failed`, `all_is_not_well_while_mail_waits_for_papers_that_a_relay_lacks` |
| truth-12 | closed | [A release was shown as a delivery, and delivered nothing](truth-12-release-that-delivers-nothing.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-13 | closed | [The console showed a suspended rule as live](truth-13-suspended-rule-shown-as-live.md) | `what_is_suspended_with_a_key_is_shown_so_and_a_resumption_does_not_promise_its_mail` |
| truth-14 | closed | [A report stayed unvouched with every node back](truth-14-report-stays-unvouched.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-15 | closed | [`send` said that held mail would not arrive](truth-15-held-mail-called-lost.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-16 | closed | [An order that was queued offline could only be cancelled as *maybe*](truth-16-offline-order-only-maybe.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-17 | closed | [Three wrong words about orders and notices](truth-17-words-of-notices.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-18 | closed | [Three small falsehoods of the console](truth-18-console-with-two-relays-down.md) | `with_two_relays_down_phones_are_caught_up_and_no_revocation_waits_them_out`, `a_second_login_ends_the_browsers_first` |
| truth-19 | closed | [`revocation verify` passed a report that it could not check](truth-19-verify-without-asking.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-20 | closed | [Bundles that were read end as *unknown*](truth-20-too-many-skips.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-21 | closed | [A pending cancellation did not go with the next connection](truth-21-pending-cancellation-not-sent.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-22 | closed | [A relay whose disk hung counted as well](truth-22-stuck-disk-counted-as-well.md) | `a_relay_says_for_how_long_its_disk_has_finished_no_sync`, `a_relay_that_runs_but_saves_nothing_counts_as_failed` |
| truth-23 | closed | [`why` spoke against its own table](truth-23-why-against-its-own-table.md) | `why_finds_an_obstacle_in_custodians_that_block_the_mail_or_do_not_answer` |
| truth-24 | closed | [A leaver's report called a bundle *never handed* that she had read](truth-24-leavers-report-ahead-of-the-commit.md) | `what_a_leaver_reads_on_an_open_edge_before_the_commit_is_in_the_testimony` |
| truth-25 | closed | [past 1,000 on an edge, stopped orders end as `unknown`](truth-25-stopped-orders-end-unknown.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-26 | closed | [`cancel` says `over_limit`, and the bundle is destroyed all the same](truth-26-over-limit-destroys-a-bundle.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-27 | closed | [a report leaves out what only a lost relay had handed over](truth-27-report-misses-a-lone-handover.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-28 | closed | [one copy's *stored* accepted the other copy's bundle](truth-28-ticket-for-the-other-copy.md) | `an_answer_for_the_other_copy_accepts_no_bundle_in_the_middle_of_a_run` |
| truth-38 | closed | [`cancel` said `barred` of a bundle that was blocked](truth-38-barred-though-blocked.md) | `a_suspended_sender_is_not_refused_what_is_blocked_already` |
| truth-39 | closed | [ordinary expiries used up an edge's cancellations](truth-39-expiries-use-up-cancellations.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-40 | closed | [a *cancelled* bundle was delivered on its recipient's new grant](truth-40-cancelled-bundle-goes-on-a-new-grant.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-41 | closed | [a backup gave a cancelled order to someone who joined later](truth-41-cancelled-order-reaches-a-joiner.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-42 | closed | [`status` promised a spare failure that the authority could not take](truth-42-spare-node-that-is-none.md) | [test_upkeep](../../regressions/tests/test_upkeep.py) |
| truth-43 | closed | [`cancel` stayed `pending` while a written-off custodian had no successor](truth-43-cancel-pending-without-a-successor.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-50 | closed | [a standby heard *cancelled* or *expired* of an order that was read](truth-50-standby-hears-cancelled-of-a-read-order.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-51 | closed | [a restored phone's new order ended as `in_doubt` for a joiner](truth-51-restored-phones-new-order-in-doubt.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-52 | closed | [bundles that were read between many cancelled ones ended as *unknown*](truth-52-read-between-cancelled-ends-unknown.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-53 | closed | [a backup sent what was given up, through a custodian that had missed that](truth-53-custodian-missed-a-giving-up.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-54 | closed | [a restored sender heard *withheld* of a bundle that was read](truth-54-withheld-under-an-old-checkpoint.md) | `a_backup_gives_nothing_up_under_a_checkpoint_that_its_original_may_have_outlived` |
| truth-55 | closed | [the simulator counted a skipped grant as given](truth-55-a-skipped-grant-counted-as-given.md) | `the_operator_repeats_a_grant_that_a_leaving_has_overtaken` |
| truth-57 | closed | [a sender that was rolled back with its memory heard *delivered* of a bundle that never left it](truth-57-delivered-by-a-rivals-receipt.md) | `a_receipt_of_the_other_copys_next_run_is_no_delivery_of_what_has_never_left` |
| truth-58 | closed | [a bundle was given up as `no_grant` or *withheld*, though it had a grant](truth-58-no-grant-midway-through-a-directory.md) | `nothing_is_given_up_midway_through_a_directory` |
| truth-59 | closed | [a grant was answered as renewed, and stayed lapsed](truth-59-a-renewal-that-relays-never-apply.md) | `a_row_that_a_joining_has_overtaken_is_not_called_renewed` |
| truth-67 | closed | [a cancelled order that a standby repeated got two notices](truth-67-standbys-repeat-is-counted-twice.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-68 | closed | [a standby's repeat was addressed and dated anew](truth-68-standbys-repeat-is-a-new-order.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-69 | closed | [an accepted order never reached a member who had returned](truth-69-accepted-order-blocked-by-own-question.md) | [test_returns](../../regressions/tests/test_returns.py) |
| truth-70 | closed | [after *maybe*, a relay's socket went on sending the bundle](truth-70-sent-on-after-maybe.md) | [test_late_orders](../../regressions/tests/test_late_orders.py) |
| truth-71 | closed | [a standby's cancellation misses a member who is away](truth-71-standby-cancels-only-for-todays-members.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-72 | closed | [past 4,000 unexpired keyed bundles, a standby's repeat counted as new](truth-72-first-attempts-past-the-limit.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-76 | closed | [a cancellation stayed at a relay that was cut off](truth-76-cancel-stays-at-a-cut-off-relay.md) | [test_cancellations](../../regressions/tests/test_cancellations.py) |
| truth-77 | closed | [eight cancelled orders used up a dispatcher's marks](truth-77-cancelled-orders-use-up-the-marks.md) | [test_cancellations](../../regressions/tests/test_cancellations.py) |
| truth-78 | closed | [on a slow link, waiting for a mark made the phone drop a healthy relay](truth-78-marks-drop-a-healthy-relay.md) | [test_cancellations](../../regressions/tests/test_cancellations.py) |
| truth-79 | closed | [cancellations slow another sender's mail](truth-79-cancellations-slow-other-mail.md) | [test_slowed_mail](../../regressions/tests/test_slowed_mail.py) |
| truth-80 | closed | [a sender on 0.2.0 that is rolled back with its memory loses a bundle, and hears *delivered*](truth-80-rolled-back-sender-on-0.2.0.md) | `test_a_sender_on_0_2_0_that_is_rolled_back_with_its_memory_loses_nothing` |
| truth-81 | closed | [a report misses bundles whose numbers a restored sender has used again](truth-81-report-misses-numbers-used-again.md) | [test_remainders](../../regressions/tests/test_remainders.py) |
| truth-85 | closed | [a standby's repeat of the newest order is marked `late`](truth-85-the-newest-order-comes-late.md) | [test_keyed_orders](../../regressions/tests/test_keyed_orders.py) |
| truth-90 | closed | [a sender did not hear *delivered* of a bundle that was read](truth-90-receipt-never-shown.md) | `a_receipt_that_came_before_its_signers_new_card_is_fetched_again_with_the_card` |
| truth-100 | closed | [an order that was cancelled too late reached a joiner from a backup](truth-100-too-late-order-reaches-a-joiner.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-101 | closed | [with no standby and no fault, the newest keyed order came marked `late`](truth-101-newest-keyed-order-is-late.md) | [test_keyed_orders](../../regressions/tests/test_keyed_orders.py), [test_old_readings](../../regressions/tests/test_old_readings.py) |
| truth-102 | closed | [a repeat counts as new once 4,000 later keyed bundles have pushed its note out](truth-102-repeat-of-a-forgotten-attempt.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-115 | closed | [`status` said that phones get mail from a relay whose disk hangs](truth-115-status-counts-on-a-hung-disk.md) | [test_repair](../../regressions/tests/test_repair.py) |
| truth-125 | closed | [beside a revoked relay with no successor, every `cancel` stayed pending](truth-125-cancel-beside-a-revoked-relay.md) | [test_lost_custodians](../../regressions/tests/test_lost_custodians.py) |
| truth-126 | closed | [a restored recipient says "at least 0" of one expired bundle](truth-126-least-counts-fall-short.md) | `a_forgotten_bundle_that_comes_again_shortens_no_later_count` |
| truth-127 | closed | [a `cancel` that begins at a relay which has just been revoked stays pending](truth-127-cancel-at-a-revoked-relay.md) | [test_lost_custodians](../../regressions/tests/test_lost_custodians.py) |
| truth-130 | closed | [first attempts that had expired pushed a valid one out](truth-130-expired-attempts-take-the-room.md) | `attempts_that_have_expired_push_no_other_out`, `test_expired_attempts_leave_room` |
| truth-131 | closed | [a standby's cancellation lists devices that were never sent the order](truth-131-cancellation-lists-strangers.md) | [test_repeats](../../regressions/tests/test_repeats.py) |
| truth-132 | closed | [a correction was signed before the order that it follows](truth-132-correction-is-signed-before-its-order.md) | [test_corrections](../../regressions/tests/test_corrections.py) |
| truth-140 | closed | [a lost bundle blocked its edge in silence](truth-140-lost-bundle-blocks-its-edge.md) | [test_truth](../../regressions/tests/test_truth.py) |
| truth-141 | closed | [bundles without a mark wait behind a lost one, and neither end is told](truth-141-unmarked-bundles-wait-behind-a-loss.md) | [test_missing_answers](../../regressions/tests/test_missing_answers.py) |
| truth-150 | closed | [`authority resume` goes on without a relay that it did not name](truth-150-resume-goes-without-an-unnamed-relay.md) | `it_names_every_relay_that_it_goes_on_without_in_the_open_bug_truth_150` |
| truth-151 | closed | [the checker refuses a late repeat after a forgotten notice](truth-151-late-repeat-after-a-forgotten-notice.md) | `a_repeat_may_come_late_after_a_forgotten_notice` |
| truth-180 | closed | [a cancellation said *maybe* before the edge's end was committed](truth-180-maybe-before-the-commit.md) | `an_edges_end_that_is_not_committed_answers_no_cancellation` |
| truth-190 | closed | [a file's last receipt can be on one disk alone](truth-190-files-last-receipt-on-one-disk.md) | [test_missing_answers](../../regressions/tests/test_missing_answers.py) |
| truth-200 | closed | [A standby called a read order expired](truth-200-standby-calls-a-read-order-expired.md) | [test_standby_calls_a_read_order_expired](../../regressions/tests/devices/test_standby_calls_a_read_order_expired.py) |
| truth-201 | closed | [The gateway answered 200 while a copy was queued](truth-201-gateway-answers-200-for-a-queued-copy.md) | [test_gateway_answers_200_while_a_copy_is_queued](../../regressions/tests/devices/test_gateway_answers_200_while_a_copy_is_queued.py) |
| truth-202 | closed | [a phone heard *caught up* while a bundle waited behind a lost one](truth-202-caught-up-behind-a-lost-bundle.md) | [test_caught_up_while_a_bundle_waits_behind_a_lost_one](../../regressions/tests/devices/test_caught_up_while_a_bundle_waits_behind_a_lost_one.py) |
| truth-203 | closed | [a report counted a standby's repeat as another bundle](truth-203-report-counts-a-repeat.md) | [test_report_counts_a_read_order_again_as_never_handed](../../regressions/tests/devices/test_report_counts_a_read_order_again_as_never_handed.py) |
| truth-204 | closed | [a restored phone's newest bundle was marked `late`](truth-204-newest-bundle-marked-late.md) | [test_restored_phones_newest_bundle_is_marked_late](../../regressions/tests/devices/test_restored_phones_newest_bundle_is_marked_late.py) |
| truth-205 | closed | [a replaced phone's unread mail ended as *unknown*](truth-205-unread-mail-ends-as-unknown.md) | [test_replaced_phones_unread_mail_ends_as_unknown](../../regressions/tests/devices/test_replaced_phones_unread_mail_ends_as_unknown.py) |
| truth-206 | closed | [five ways in which a standby's repeat went wrong](truth-206-standbys-repeats.md) | [test_standby_that_is_copied_early_is_called_a_clone](../../regressions/tests/devices/test_standby_that_is_copied_early_is_called_a_clone.py) |
| truth-207 | closed | [a text that was typed into `send` acted as an acknowledgement](truth-207-typed-text-acknowledges.md) | [test_typed_text_acts_as_an_acknowledgement](../../regressions/tests/devices/test_typed_text_acts_as_an_acknowledgement.py) |
| truth-208 | closed | [A standby's first ticket left members out](truth-208-ticket-leaves-members-out.md) | [test_standbys_first_ticket_leaves_members_out](../../regressions/tests/devices/test_standbys_first_ticket_leaves_members_out.py) |
| truth-220 | closed | [a keyed repeat was refused after a correction of the time](truth-220-repeat-refused-after-a-correction.md) | [test_repeat_after_a_correction_of_the_time_is_refused](../../regressions/tests/devices/test_repeat_after_a_correction_of_the_time_is_refused.py) |
| truth-230 | closed | [truth-230 and truth-231: a restored backup called a read bundle unsent](truth-230-backup-says-will-not-reach.md) | [test_backup_calls_a_read_bundle_unsent](../../regressions/tests/devices/test_backup_calls_a_read_bundle_unsent.py) |
| truth-231 | closed | No file of its own | [test_backup_calls_a_read_bundle_unsent](../../regressions/tests/devices/test_backup_calls_a_read_bundle_unsent.py) |
| truth-240 | closed | [a keyed repeat failed once its file was gone](truth-240-repeat-without-its-file.md) | [test_repeat_fails_once_its_file_is_gone](../../regressions/tests/devices/test_repeat_fails_once_its_file_is_gone.py) |
| truth-300 | closed | [a repeated replacement's report leaves the stolen phone out](truth-300-repeated-replacement-has-an-empty-report.md) | [test_replacement_is_mistaken_after_an_outage](../../regressions/tests/recovery/test_replacement_is_mistaken_after_an_outage.py) |
| truth-310 | closed | [a message is dated at its sender's last connection](truth-310-dated-at-her-last-connection.md) | [test_message_is_dated_at_her_last_connection](../../regressions/tests/app/test_message_is_dated_at_her_last_connection.py) |
| truth-430 | closed | [under a new key, a missing file was no longer bad input](truth-430-missing-file-exit-code.md) | [test_repeat_fails_once_its_file_is_gone](../../regressions/tests/devices/test_repeat_fails_once_its_file_is_gone.py) |
| truth-521 | closed | [the audit records a replacement of a node that failed](truth-521-audit-records-a-replacement-that-failed.md) | [test_audit_records_a_replacement_that_failed](../../regressions/tests/recovery/test_audit_records_a_replacement_that_failed.py) |
| truth-522 | closed | [a drain never ends if its relay dies](truth-522-drain-never-ends-if-its-relay-dies.md) | [test_drain_never_ends_if_its_relay_dies](../../regressions/tests/relays/test_drain_never_ends_if_its_relay_dies.py) |
| truth-550 | closed | [a repeat for a phone on 0.5.0 can end as *unknown*, unsent](truth-550-repeat-for-an-old-phone.md) | `a_valid_repeat_comes_behind_such_a_bundle_to_a_phone_on_release_0_5_0_too` |
| truth-551 | closed | [a backup says `in_doubt` of a bundle that a replaced phone has read](truth-551-backup-calls-a-read-bundle-unsent.md) | [test_backup_calls_a_read_bundle_unsent](../../regressions/tests/devices/test_backup_calls_a_read_bundle_unsent.py) |
| truth-552 | closed | [a paused machine's bundle showed too early a time, with no mark](truth-552-paused-machine-shows-an-early-time.md) | `what_a_paused_machine_has_queued_shows_only_its_earliest_time` |
| truth-553 | closed | [a restored phone's undated order was marked `late`](truth-553-undated-order-is-late.md) | `its_undated_order_is_late_only_for_someone_who_has_joined_since` |
| truth-561 | **open** | [a sender that cannot guess a receipt's fold hears *unknown* (open)](truth-561-a-fold-that-the-sender-cannot-guess.md) | `a_backup_hears_of_every_bundle_that_was_read_between_many_cancelled_ones` |
| truth-562 | closed | [*caught up* behind a lost bundle, at the relay that never had it](truth-562-caught-up-at-the-relay-that-never-had-it.md) | `a_verdict_tells_of_damage_at_both_other_custodians` |
| truth-563 | limit | [after unrelated damage, a phone with a gap is not *caught up* (open)](truth-563-unrelated-damage-delays-a-gap.md) | `damage_to_another_phones_bundle_puts_no_gap_in_doubt` |
| truth-564 | closed | [mail of a sender on 0.4.0 waits behind a bundle that every custodian has lost (open)](truth-564-a-sender-on-0-4-0-never-vouches.md) | `test_a_lost_bundle_does_not_block_the_mail_of_a_sender_on_0_4_0` |
| truth-603 | closed | [a new leader asked for the root key for a write-off](truth-603-new-leader-asks-for-the-root-key.md) | `a_new_leader_hears_the_relays_before_it_judges_a_write_off` |
| truth-604 | closed | [`why` advised a grant that is refused](truth-604-why-advises-a-grant-for-a-leaver.md) | `why_advises_no_grant_for_a_leaver` |
| truth-605 | closed | [a preview counted fewer kept edges than the change](truth-605-preview-counts-no-kept-edges.md) | `a_preview_counts_the_kept_edges_of_those_who_have_left_already` |
| truth-607 | closed | [`revocation report --out` overwrote any file](truth-607-report-overwrites-a-file.md) |  |
| truth-631 | closed | [damage that had long been repaired kept a phone from being *caught up*](truth-631-repaired-damage-delays-a-gap.md) | `damage_that_was_repaired_in_time_puts_no_gap_in_doubt` |
| truth-634 | closed | [the app showed nothing of mail that waits for its sender](truth-634-app-hides-a-held-edge.md) | `a_loss_behind_a_gap_that_may_yet_close_holds_up_only_its_edge` |
| truth-650 | closed | [a newer backup's undated bundle comes unmarked behind an older backup's mail](truth-650-newer-backup-after-an-older-one.md) | `an_undated_bundle_from_before_another_copys_mail_and_one_from_after_it_look_the_same`, `an_undated_bundle_from_a_newer_backup_is_late_behind_those_of_an_older_one` |
| truth-661 | closed | [a backup called a bundle unsent that waited at the relays](truth-661-own-positions-hide-the-originals.md) | [test_backup_holds_what_later_mail_has_passed](../../regressions/tests/devices/test_backup_holds_what_later_mail_has_passed.py) |
| truth-662 | closed | [`send`'s error left out the copies that still go](truth-662-error-leaves-out-queued-copies.md) | [test_send_says_which_copies_still_go](../../regressions/tests/devices/test_send_says_which_copies_still_go.py) |
| truth-663 | **open** | [an unsent bundle of unknown age is *unknown* if later mail has passed it](truth-663-passed-bundle-of-unknown-age.md) | `a_bundle_of_unknown_age_is_called_unsent_after_an_outage_too` |
| truth-664 | closed | [a restored phone's undated order was marked `late` for no cause](truth-664-undated-order-under-a-new-edition.md) | `a_new_edition_of_a_members_grant_makes_no_undated_order_late` |
| truth-710 | closed | [a former lead's order is called *cancelled*](truth-710-former-leads-order-is-called-cancelled.md) | [test_former_leads_order_is_called_cancelled](../../regressions/tests/permission/test_former_leads_order_is_called_cancelled.py) |
| truth-715 | closed | [a standby calls an order *accepted* that its primary has had blocked](truth-715-standby-calls-a-blocked-order-accepted.md) | [test_standby_calls_a_blocked_order_accepted](../../regressions/tests/devices/test_standby_calls_a_blocked_order_accepted.py) |
| truth-762 | closed | [a backup could send an undated bundle behind the mail that had passed it](truth-762-backup-sends-a-passed-undated-bundle.md) | `no_backup_sends_an_undated_bundle_behind_what_has_passed_it` |
| truth-763 | closed | [after two reboots, a valid bundle can end as `in_doubt`, unsent](truth-763-new-bundle-is-not-sent-after-two-reboots.md) | [test_unsent_bundle_cannot_be_sent_again](../../regressions/tests/devices/test_unsent_bundle_cannot_be_sent_again.py) |
| truth-771 | closed | [a report counted a repeat that came after the phone had left](truth-771-report-counts-a-waiting-repeat.md) | `of_the_bundles_that_no_clearance_covers_only_repeats_are_named`, `a_repeat_that_waits_beyond_all_clearances_counts_once` |
| truth-772 | closed | [a repeat counts twice if its original is beyond the report's list](truth-772-repeat-beyond-the-list.md) | `a_repeat_shows_though_a_thousand_handovers_have_followed_its_original` |
| truth-790 | closed | [two seized relays could lengthen a rebooted phone's validities](truth-790-two-relays-lengthen-a-validity.md) | `relays_that_agree_on_a_later_time_lengthen_no_validity` |
| truth-791 | closed | [after a long outage, a rebooted phone's mail expired early](truth-791-long-outage-shortens-a-validity.md) | [test_long_outage_shortens_a_validity](../../regressions/tests/devices/test_long_outage_shortens_a_validity.py) |
| truth-831 | closed | [a half-sent order is called *cancelled*](truth-831-half-sent-order-is-called-cancelled.md) | [test_half_sent_order_after_a_leaving](../../regressions/tests/devices/test_half_sent_order_after_a_leaving.py) |
| truth-832 | closed | [a backup calls an order *accepted* whose position holds only its header](truth-832-backup-calls-a-left-out-order-accepted.md) | [test_half_sent_order_after_a_leaving](../../regressions/tests/devices/test_half_sent_order_after_a_leaving.py) |
| truth-900 | closed | [a backup calls an order *accepted* whose notice has been read](truth-900-backup-calls-an-order-accepted-after-its-notice.md) | [test_half_sent_order_after_a_leaving](../../regressions/tests/devices/test_half_sent_order_after_a_leaving.py) |
| truth-901 | closed | [after the upgrade, a former lead's half-sent order is called *cancelled*](truth-901-old-header-is-called-cancelled.md) | [test_orders_in_the_midst_of_an_upgrade](../../regressions/tests/permission/test_orders_in_the_midst_of_an_upgrade.py) |
| truth-906 | closed | [a phone whose store was just rescued answers *maybe* to a cancellation, and blocks nothing](truth-906-rescued-phone-cancels-nothing.md) | `a_cancellation_waits_for_the_grants_that_a_rescue_has_dropped` |
| truth-930 | closed | [a revocation's report left files out](truth-930-report-leaves-files-out.md) | [test_report_leaves_files_out_and_dates_handovers_late](../../regressions/tests/relays/test_report_leaves_files_out_and_dates_handovers_late.py) |
| truth-931 | closed | [a report dated a handover after the commit](truth-931-handover-dated-after-the-commit.md) | [test_report_leaves_files_out_and_dates_handovers_late](../../regressions/tests/relays/test_report_leaves_files_out_and_dates_handovers_late.py) |
| truth-932 | **open** | [a backup can ask custodians from too late a time (open for snapshots with memory)](truth-932-backup-asks-from-too-late-a-time.md) |  |
| truth-934 | closed | [a report dated a handover on a reopened edge too early](truth-934-reopened-edge-dated-too-early.md) |  |
| truth-935 | closed | [a backup took a mark for proof that a bundle was never sent](truth-935-mark-is-taken-for-proof.md) |  |
| truth-936 | closed | [a backup called a bundle unsent since it had not heard of the recipient's joining](truth-936-backup-believes-its-old-directory.md) |  |
| truth-980 | closed | [a receipt was lost between two links](truth-980-receipt-lost-between-links.md) |  |
| truth-1260 | closed | [a replaced value that could not be dated was only `maybe_late`](truth-1260-undated-replaced-value-is-only-maybe-late.md) | `an_undated_value_that_a_backup_sends_behind_its_successor_is_late`, `maybe_late` |
| truth-1400 | closed | [a backup could call a value `superseded` that its original had sent](truth-1400-own-position-hides-a-sent-value.md) | `a_number_that_this_store_has_given_to_a_value_hides_no_other_copys_bundle` |
| truth-1402 | **open** | [a newer backup sends what an older one has given up (open)](truth-1402-newer-backup-sends-what-an-older-gave-up.md) |  |
| truth-1682 | **open** | [a relay that is short of CPU looks like a full network (open)](truth-1682-a-starved-relay-looks-like-a-full-network.md) |  |
| wake-1 | closed | [one hung push service delayed wakes through the others](wake-1-hung-service-delays-others.md) | [test_hung_push_service_delays_other_wakes](../../regressions/tests/devices/test_hung_push_service_delays_other_wakes.py) |
| wake-2 | closed | [a slow push service made a phone buzz without end](wake-2-slow-service-buzzes-without-end.md) | [test_slow_push_service_makes_a_phone_buzz_without_end](../../regressions/tests/devices/test_slow_push_service_makes_a_phone_buzz_without_end.py) |
| wake-3 | closed | [every second push failed without IPv6, and the manual lacked a host of Chromium](wake-3-no-ipv6-and-chromiums-host.md) | [test_manuals_list_of_push_services_leaves_out_chromium](../../regressions/tests/devices/test_manuals_list_of_push_services_leaves_out_chromium.py), [test_pushes_fail_on_a_host_without_ipv6](../../regressions/tests/devices/test_pushes_fail_on_a_host_without_ipv6.py) |
| wake-4 | closed | [one absent phone degraded `status`, and urgent wakes came ever later](wake-4-absent-phone-and-later-urgent-wakes.md) | [test_one_absent_unifiedpush_phone_keeps_status_degraded](../../regressions/tests/devices/test_one_absent_unifiedpush_phone_keeps_status_degraded.py), [test_urgent_wakes_come_ever_later](../../regressions/tests/devices/test_urgent_wakes_come_ever_later.py) |
| wake-400 | closed | [`status` did not say that every push was forbidden](wake-400-forbidden-bridge-looks-well.md) | [test_status_is_well_while_every_push_is_forbidden](../../regressions/tests/devices/test_status_is_well_while_every_push_is_forbidden.py) |
| wake-738 | closed | [a crash of every custodian put off a wake](wake-738-restart-puts-off-a-wake.md) | [test_restart_of_every_custodian_puts_off_a_wake](../../regressions/tests/devices/test_restart_of_every_custodian_puts_off_a_wake.py) |
| wake-860 | **open** | [a relay that returns wakes a phone again for the same mail (open)](wake-860-returning-relay-repeats-a-wake.md) | [test_restarts_misjudge_whether_a_wake_was_heeded](../../regressions/tests/devices/test_restarts_misjudge_whether_a_wake_was_heeded.py) |
| wake-862 | **open** | [a crash of every custodian still puts off the wake of a phone with failover (open)](wake-862-restart-puts-off-a-failover-phones-wake.md) | [test_restarts_misjudge_whether_a_wake_was_heeded](../../regressions/tests/devices/test_restarts_misjudge_whether_a_wake_was_heeded.py) |
| wake-970 | closed | [one stale subscription kept `status` degraded](wake-970-stale-subscriptions.md) | [test_one_stale_subscription_keeps_status_degraded](../../regressions/tests/devices/test_one_stale_subscription_keeps_status_degraded.py) |
| x-4 | closed | No file of its own | [test_issued_by](../../regressions/tests/test_issued_by.py) |
