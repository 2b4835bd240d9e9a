# One arrival for each item

Each item keeps one place in the order of arrival through losses and merges, so cursors neither skip nor repeat.

The stream, the mirror and the catalogue all go by the order of arrival. An item with no arrival is hidden from them, and one with two comes twice.

| case | options | chosen |
| --- | --- | --- |
| a page of arrivals is lost | add its items again at the end; or give them the lost counts, under a new salt | The lost counts. The first would repeat them for every consumer, and leave a gap that reads as a loss for ever |
| two archives' files are mixed | refuse every cursor; or keep the history that goes further, and add the other's items at the end | The second. Refusing needs new salts in all later segments, and each is named for its contents |
| an entry arrived twice, and both segments are merged | mark the second by its salt; or by its key | Its key, which then names only the place. A new salt would void a consumer's cursor |
| an entry is lost and comes again | give it at its first arrival; or at its second | The second, as a consumer may have passed the first while it was lost |

An archive got no random name. A backup would share it, so salts are needed anyway, and with the salts of retired segments they do all that it would.

Only the chosen options were built.
