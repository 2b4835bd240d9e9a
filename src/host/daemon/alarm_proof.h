// What an alarm is kept and passed on with: its packed entry and the blobs, each `sized`.
#pragma once

#include "device/log/cable.h"

namespace meshtime {

Bytes alarm_proof(const Entry& entry, const Scheme& scheme);
/// Of the urgent entries in an untrusted batch. Nearly all are ordinary, so no signature is checked yet.
std::vector<Bytes> alarm_proofs_in(const ArchiveBatch& batch);
/// Takes untrusted bytes. Null unless the issuer has signed it.
std::shared_ptr<const Entry> open_alarm_proof(ByteView proof, const Roster& roster);

}  // namespace meshtime
