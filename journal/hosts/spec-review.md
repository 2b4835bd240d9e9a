# The code against the specifications that it relies on

Reading the code against its standards found two faults in NTP and three in durability, all cured.

## Problem

Tests written beside the code share its author's reading of a standard. So the formats were first implemented again from
their pages alone ([second-verifier.md](../../docs/second-verifier.md)), and then the C++ was read against the texts below.

## The format pages

The Python verifier was written, and agreed on every issued record, before any C++ was opened. Its arithmetic needed no
correction. The pages did:

| found by | fault in the page |
| --- | --- |
| every record with a datum's fix was refused | `pulse` was "only in 0x12", which can mean a zero elsewhere. The whole field is absent |
| mutants, then a search for the first value that `meshtime verify` refuses | no limits were given for a certificate's number, slew and turn, a vote's mean and half-width, device numbers, or a size in `follows` |
| reading | the roster's page dated a record by its own stamp, and the records' page by all the stamps of its entry. The time page allowed any key that the roster lists, and the roster's page only those up to the record's version |
| 2 mutants in 15,000, traced afterwards in the C++ | the limit on `seating`. The same reading gave those on `generation`, `from` and `anchored_from` |

[second-verifier.md](../../docs/second-verifier.md#comparing-the-two-on-a-whole-run) has the final counts.

## The specifications

| code | read against | result |
| --- | --- | --- |
| `record/record.cpp` | RFC 9052's `Sig_structure` (4.4), as quoted by other implementations; `@auth0/cose` | agrees. The choice of stamp is unsigned, but must match the signed payload |
| `record/{cbor,entry}.cpp` | RFC 8949 4.2.1, as quoted likewise; cbor2 | agrees. Keys are in bytewise order of their encodings, and decoding encodes again and compares |
| `record/checkpoint.cpp` | C2SP signed-note and tlog-checkpoint; RFC 6962 2.1, as quoted; `@sigstore/verify` | text, key id and tree agree. A log lasts one start and its tree only grows, so no two checkpoints conflict. No command gave out the note; `export --checkpoint` now does |
| `ntp/`, `host/ntp_services.cpp` | RFC 5905, 7.3, 7.4 and the checks in 8 | **two faults**, below. Origin check, replay and root distance agree |
| `store/`, `os/files.cpp` | SQLite 3.40's pages on `synchronous`, WAL and powersafe overwrite | `FULL` syncs the log at each commit. **Three faults**, below |
| `host/{stamped_socket,card}.cpp` | Linux's `timestamping.rst` | agrees. Software transmit stamps precede the hand-over, and `SO_TIMESTAMP`, which would forge missing stamps, is never set |
| `crypto/` | libsodium's `ref10/open.c` | agrees. It refuses non-canonical signatures and keys of small order. Signing is given only a public key derived from its seed. No context text is a prefix of another |

## Faults

| fault | cure |
| --- | --- |
| After `DENY` or `RSTR` the anchor asked again in 64 s, and after `RATE` it went back to its old pace. RFC 5905 says stop, and keep slowing | it stops, or doubles the gap each time |
| The server called itself `MESH`, which IANA has not registered | `XMSH` |
| SQLite assumes that a write cut short spares the rest of its sector. With 1 KB pages, a commit began in the sector that held the end of the last acknowledged one. Cutting the log at that sector lost the acknowledged row | `psow=0` |
| A power cut while a damaged store was being swapped for its rebuilt copy left the old file without its log, or no file. The next start then went without rows that had been saved | the complete copy gets a name of its own first, and a start finishes the swap |
| A new folder for an authority's or a device's key was not synced into its parent | `make_folder` syncs each name |

`psow=0` has a price: a commit logs 2.6 to 3.8 times the bytes ([store-layout.md](store-layout.md)), and still takes one
sync. It was paid because a blackout can catch all three holders of a record in mid-write. Two labs of 34 processes at 200 stamps
a second, side by side on a badly overloaded host, had median waits of 120 ms before and 113 ms after, which shows only that the cost is not gross.
SQLite pads a commit by repeating its last page, so the count of commits hidden by damage now takes a run of them as one.

## Left as it is

| matter | why |
| --- | --- |
| Flash may lose more than a 4 KiB sector at a cut | no setting covers that. Row checksums and the neighbours' copies do |
| Transmit stamps are matched by payload, so there are none if `net.core.tstamp_allow_data` is 0 or IP fragments the frame | a reading in user space stands in, which is looser and never wrong |
| A reference id that starts with 254 is taken for leap smearing. One in 256 servers with an IPv6 source has such an id by chance | the two cannot be told apart, and refusing is the safe error. The log names the cause |
| C2SP now prefers ML-DSA-44 | Ed25519 is still allowed, and fits the radio |
