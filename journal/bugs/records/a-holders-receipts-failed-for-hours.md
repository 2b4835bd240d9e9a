# A sound holder's receipts failed for hours

Found by CI, when other changes moved the seed of a test of a long cut.

**How it showed.** From hour 21 to its next restart, one of two sound holders counted for nothing, so stamps and alarms were issued with two copies. It stored every entry, and answered every request.

**Cause.** Its receipts did not verify, as it extended another chain than its issuer expected. A request quotes 16 bits of the chain's end. Once in 65,536 receipts those equal the bits of the end before, and the holder stays with that one. The collision was inferred, and then scripted. The issuer begins a new chain only once the last entry has left for a gateway or a far holder, so in a sealed pocket it lasted.

**Wrong guesses.** That the new floor for alarms refused the copy, and then that requests were leaking. The holder had declined nothing, and a list of the messages showed both receipts arriving.

**Fix.** A receipt that fails on a chain ends that chain, and the request goes again at once. That needs nothing of the holder, so it works beside 0.7.

**Test.** `ChainedReceipts.BeginAfreshIfAHolderMistakesTheEndThatIsQuoted`.

**Cost.** One more request for each bad receipt that follows a good one.
