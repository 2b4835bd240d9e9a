// What a collector signs once it has read one device of a `LogMesh`.
#pragma once

#include "device/log/test_mesh.h"

namespace meshtime {

inline Acknowledgement collected_from(LogMesh& mesh, const LogId& log, Seq end, DeviceId collector) {
  LogMesh::Node& node = mesh.nodes[log.device];
  Acknowledgement archived{log, 0, end, collector};
  walk_log(node.disk.view(), {archived.log, end - 1, end}, {.on_entry = [&](const Entry& entry) {
             archived.last = entry_hash(encode_payload(entry), ed25519());
           }});
  archived.signature = ed25519().sign(test_key(collector), signed_bytes(archived));
  return archived;
}

/// Has the issuer free its log up to `end`, and pass that on.
inline bool collect_from(LogMesh& mesh, const LogId& log, Seq end, DeviceId collector) {
  LogMesh::Node& node = mesh.nodes[log.device];
  return node.log->acknowledge(collected_from(mesh, log, end, collector), node.now()).value;
}

}  // namespace meshtime
