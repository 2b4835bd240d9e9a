# A device that woke from a pause trusted the survey

Found by an independent reader of the changes (a model).

**How it showed.** A cross-cut opened while a device was frozen. On waking it reported nothing as exposed, until a neighbour's list brought the doubt.

**Cause.** Only a start made it listen first.

**Fix.** So does a pause of 12 s. A shorter one delays the news by no more than it takes to spread.

**Cost.** Stamps that rest on far copies are reported as exposed for at least 12 s after such a pause.

**Test.** `Hairpin.ADeviceThatSleptThroughANewCrosscutCallsNothingClearAsItWakes`.

**Still open (R922).** A cross-cut is forgotten if one end dies and the other restarts. It could be saved beside the neighbours, but then only a survey that has that link would end the doubt. A device that had been carried past, or renumbered, would leave its neighbours' stamps exposed for good. That was not built.
