# The first report after a silence understated exposure

Found by a reviewer that had not written the code (a model), by reading.

**How it showed.** Both gateways were lost, and a new one came up two minutes later. `status` called their stamps exposed, and `mine` did not.

**Cause.** For 30 s a device's report went by lapsed words on purpose, so that a change of battery would not make the mine unhealthy.

**Fix.** That second definition is deleted.

**Cost.** A device that reports before the archives have answered it is shown as exposed for a round.

**Test.** `Exposure.IsInTheFirstReportToANewGateway`.
