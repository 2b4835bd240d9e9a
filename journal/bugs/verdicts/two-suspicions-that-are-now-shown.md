# L2190 and V2191: Two suspicions about readers that are now shown

Both were noted by readers of the code (models), and both are open.

**L2190.** A reader salvages a damaged segment into a temporary folder. With one bad page and no such folder, `timeline` exited 2 with no row, where it otherwise gave 40. Nothing is wrong or left behind. Salvaging into memory would instead bound a segment by the reader's memory, and one may have 4 GiB. It is the same bug as [O2811](../operating/o2811-a-damaged-segment-needs-room.md), and is listed under that name.

**V2191.** A device that is killed within seconds of a stamp leaves what one would whose counter stepped just before it stamped, and which then died. The caution is the unknown answer, and costs no time or order.

Sparing any stamp that a holder had within 20 ms was built (`experiments/doubts/a-prompt-receipt-spares-a-stamp.patch`). This case then passes, and `newest_stamp_of_a_buried_device_is_sound.py` and `follower_calls_a_buried_stamp_sound.py` fail: a buried device's last stamp has no caution, though a step of under 20 ms would leave it wrong. It was undone. [T441](../time/t441-step-before-a-blackout.md#why-no-device-can-tell) has the proof that nothing parts the two.

**Tests.** `archive/damaged_segment_needs_room_in_tmp.py` and `inquiry/last_stamp_before_a_crash_is_cautioned.py`.
