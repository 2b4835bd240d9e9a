# The MQTT bridge gave two readings as the same text

Found by a tester that had not written the code (a model), by reading.

**How it showed.** The byte 0xff and the four characters `\xff` gave the same `reading`, so binary data could not be recovered for certain.

**Cause.** Bytes that are not UTF-8 were escaped, and backslashes were not.

**Fix.** Such data also comes exactly, in `reading_hex`. Escaping backslashes would have changed sound text, such as JSON, and lone surrogates break strict parsers.

**Cost.** 21 bytes a message, and two more for each byte of binary data.

**Test.** `clients/bridge_on_a_played_clock.py`.
