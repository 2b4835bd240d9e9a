# Alarms that nobody saw

Metrics that stop are now a critical alert, and the control room's page keeps every label, whole readings and its own state in view. Models found these faults, with real Prometheus and Chromium.

## Metrics

A full disk kept the metrics file from being replaced. Prometheus went on reading a sound gateway, and a methane alarm raised no alert in 200 s.

| test of staleness | outcome |
| --- | --- |
| A date in the file, or node_exporter's file time, against Prometheus's clock | Needs the host's date to be right, which nothing else here assumes |
| `changes()` over a short window | With one scrape a minute, the window can hold one sample |
| The daemon's uptime equals itself 150 s earlier | Chosen. It needs no new metric, so it covers 0.6 too. It bears a file and a scrape that each come once a minute |

Two more rules cover a host whose metrics vanish, and having no gateway's at all. A second gateway whose file never existed cannot be told from a host that runs no meshtime.

## The page

| fault | cause | now |
| --- | --- | --- |
| `45.8` read as `45` | the pinned bar cut readings at 60 characters | a reading is whole, or left out |
| Four tremors hid methane | a kind was a device and a label, and four were shown | the list has a row for each label, and the bar names them all |
| A dead gateway's table said "synchronized, 0 s ago" | the warning was at the top of the page | it stays on the screen and in the title, and ages grow |
| A search hid a new finding | | it says how many it hides |
| Alarms were "0 s ago" after a restart | ages wait for mesh time | until then they go by the host's date, which can end no alarm's ten minutes of news |
| `CH₄` was escaped | only ASCII was let through | UTF-8 is text. `data_text` is unchanged for programs |
| A filtered timeline hid unordered pairs and doubts | a row spoke only of those above it | each row names those below too, and a doubt counts as unordered |

Labels on the map can still cover devices.

**Test.** `public/full_disk_freezes_the_metrics_file.py`, `tests/client/alerts_test.yml`, `tests/control_room` and `tests/inquiry/test_page.py`.
