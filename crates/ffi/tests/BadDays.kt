import java.io.File
import java.time.Duration
import java.util.concurrent.CompletableFuture
import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.TimeUnit
import uniffi.postern.Device
import uniffi.postern.Event
import uniffi.postern.Listener
import uniffi.postern.PosternException
import uniffi.postern.State
import uniffi.postern.Synced

private val patience = Duration.ofSeconds(30)

private fun Device.post(payloads: List<ByteArray>) {
    val last = payloads.map { send(listOf("scout"), it, Duration.ofHours(1)) }.last()
    check(waitAccepted(last.id, patience).single().state != State.QUEUED)
}

private fun Device.events(): List<Event> =
    generateSequence { nextEvents(Duration.ZERO).ifEmpty { null } }.flatten().toList()

private fun Device.bundles() = events().filterIsInstance<Event.Bundle>()

private fun codeOf(call: () -> Unit): String? =
    try {
        call()
        null
    } catch (refusal: PosternException.Permanent) {
        refusal.code
    }

private fun confirmAfterARestart(base: Device, home: String) {
    base.post(listOf("one", "two").map(String::toByteArray))
    val shown = Device.load(home).use { scout ->
        check(scout.sync(patience) == Synced.Done)
        scout.bundles()
    }
    Device.load(home).use { scout ->
        check(codeOf { scout.confirm(shown.last().number + 1u) } == "bad_input")
        scout.confirm(shown.first().number)
        scout.openInbox()
        check(scout.bundles().map { String(it.payload) } == listOf("two"))
        scout.confirm(shown.last().number)
    }
}

private fun budgets(base: Device, home: String) {
    for (failover in listOf(false, true)) {
        base.post(List(40) { index -> ByteArray(2_000) { index.toByte() } })
        Device.load(home).use { scout ->
            scout.setFailover(failover)
            var syncs = 0
            do {
                val before = scout.status().trafficBytes
                val synced = scout.sync(patience, byteBudget = 10_000u)
                check(scout.status().trafficBytes - before < 30_000u) { "the budget was passed" }
                check(++syncs < 200) { "the syncs make no progress" }
            } while (synced != Synced.Done)
            val bundles = scout.bundles()
            check(syncs > 1 && bundles.map { it.payload[0].toInt() } == (0..39).toList())
            scout.confirm(bundles.last().number)
            scout.setFailover(false)
        }
    }
}

private fun damage(base: Device, home: String) {
    val texts = listOf("meet at 0600", "north gate ".repeat(100), "later")
    base.post(texts.map(String::toByteArray))
    Device.load(home).use { check(it.sync(patience) == Synced.Done) }
    val file = File(home, "device.db")
    val bytes = file.readBytes()
    val (short, long) = texts.take(2).map { String(bytes, Charsets.ISO_8859_1).indexOf(it) }
    bytes[short + 8] = (bytes[short + 8].toInt() xor 1).toByte()
    bytes.fill(0, long, long + 1_000)
    file.writeBytes(bytes)
    Device.load(home).use { scout ->
        scout.openInbox()
        val story = scout.events().map { (it as? Event.Skipped)?.reason ?: String((it as Event.Bundle).payload) }
        check(story == listOf("meet at 0600", "damaged", "later")) { story }
    }
}

private fun listening(base: Device, home: String) {
    Device.load(home).use { scout ->
        val heard = LinkedBlockingQueue<String>()
        val listener = object : Listener {
            override fun onEvents(events: List<Event>) {
                for (bundle in events.filterIsInstance<Event.Bundle>()) {
                    scout.confirm(bundle.number)
                    heard.put("${bundle.mission}: ${String(bundle.payload)}")
                }
            }

            override fun onError(error: PosternException) = heard.put((error as PosternException.Permanent).code)
        }
        val listening = scout.listen(listener)
        scout.follow()
        base.send(emptyList(), "go".toByteArray(), mission = "example", deadline = base.time()!! + 600_000u)
        check(heard.poll(patience.seconds, TimeUnit.SECONDS) == "example: go")
        listening.cancel()
        base.post(listOf("wait".toByteArray()))
        check(scout.sync(patience) == Synced.Done)
        scout.confirm(scout.bundles().single().number)
        scout.listen(listener)
        scout.close()
        check(heard.poll(patience.seconds, TimeUnit.SECONDS) == "closed")
    }
}

private fun closeAndWipe(home: String) {
    val released = Device.load(home).apply { close() }
    check(codeOf { released.outbox() } == "closed")
    released.shutDown()
    Device.load(home).use { first ->
        first.openInbox()
        first.events()
        val waiting = CompletableFuture.supplyAsync { codeOf { first.nextEvents(Duration.ofHours(1)) } }
        first.shutDown()
        check(waiting.get() == "closed" && codeOf { first.outbox() } == "closed")
        Device.load(home).use { second ->
            second.openInbox()
            second.wipe()
            check(codeOf { second.send(listOf("base"), ByteArray(1), Duration.ofHours(1)) } == "not_joined")
        }
    }
    check(File(home).list()!!.isEmpty() && codeOf { Device.load(home) } == "not_joined")
}

/** Tests the binding on restarts, budgets, listeners, damage, closing and wiping. Argument: the folder that the example has left. */
fun main(arguments: Array<String>) {
    val home = "${arguments[0]}/scout"
    Device.load("${arguments[0]}/base").use { base ->
        confirmAfterARestart(base, home)
        budgets(base, home)
        listening(base, home)
        damage(base, home)
    }
    closeAndWipe(home)
    println("bad days: passed")
}
