# S61: Records back up on poor air

Found by measuring `working-district.toml` on poorer radios. Within 120 s, 6 to 10% of stamps reach an archive with 25% loss, 23 to 33% on four channels, and 44 to 50% with 16 neighbours.

Each piece waits for its answer at every hop, and a quarter of both are lost. Bulk also gives way to stamps, which is what got every stamp issued there.
Sending several pieces for one answer should help, but needs another format and another inbox. That was not tried.

Open: `tests/bugs/radio/uploads_under_heavy_loss.toml`, in which 17% are in time, before and after the fix of S1.
