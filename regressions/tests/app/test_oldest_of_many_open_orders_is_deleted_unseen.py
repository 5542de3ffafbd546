"""With over 100 open orders in a conversation, the oldest stop asking, and a deletion destroys them unseen.

Promise (docs/app.md): an urgent message shows on every screen until it is acknowledged, and deleting a conversation
leaves its open urgent messages. The tick says "except urgent ones".

Cause: a conversation listed only its latest 100 open orders (crates/app/src/conversation.rs).
"""

import pytest

from harness.browser import team


@pytest.mark.bug("app-20")
@pytest.mark.parametrize("talk", ["all", "announce"])
def test_every_order_outlasts_the_deletion(deploy, control, talk):
    net, ana = team(deploy, talk=talk)
    orders = [f"Order {number}." for number in range(100 if control else 115)]
    for order in orders:
        net.order("hq", "ridge", order, "--urgent")
    net.order("hq", "ridge", "Good night")
    ana.expect("Good night")
    ana.open("ridge")
    ana.delete_conversation(also_unread=True)
    ana.open("ridge")
    # She has seen the first screenful, which is all that an announced order asks for.
    kept = orders if talk == "all" else orders[10:]
    assert ana.messages()[-len(kept) :] == kept


@pytest.mark.bug("app-20")
def test_the_oldest_asks_until_it_is_acknowledged(deploy, control):
    net, ana = team(deploy)
    later = 99 if control else 100
    for number in range(later + 1):
        net.send("hq", "ana", f"Order {number}.", "--urgent")
    ana.expect(f"Order {later}.")
    ana.open("hq")
    ana.run("""
        const buttons = page.getByRole("button", { name: "I have read this" });
        await buttons.evaluateAll((all) => all.slice(1).forEach((it) => it.click()));
        await buttons.nth(1).waitFor({ state: "detached" });
    """)
    ana.open("ridge")
    assert ana.shows("Please acknowledge: hq", 5), ana.text()
    ana.open("hq")
    ana.tap("Please acknowledge: 1")
    ana.tap("I have read this")
    ana.open("ridge")
    assert "Please acknowledge" not in ana.text()
