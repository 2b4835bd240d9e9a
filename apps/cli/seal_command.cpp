// The command that fixes an archive's contents under one root, and takes a countersignature for it.
#include <fmt/core.h>

#include "common/base/error.h"
#include "exhibits.h"
#include "host/os/files.h"
#include "inquiry/custody/countersignature.h"
#include "inquiry/custody/seal.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

/// Keeps the reply with the seal that it answers, which need not be the latest.
Seal countersign(const Archive& archive, const Arguments& arguments) {
  const Bytes reply = as_reply(map_file(arguments.text("--reply"), kMaxCountersignatureBytes).bytes);
  const std::string root = to_hex(read_countersignature(reply).digest);
  for (Seal& seal : seals_of(archive)) {
    if (!seal.manifest || seal.folder.filename() != root) continue;
    check_countersignature(reply, root_of(*seal.manifest), arguments.text("--ca"));
    if (seal.countersignature != reply && reply_is_intact(seal) != Intact::no)
      throw BadInput("that root has a countersignature already, and the earlier one is kept");
    keep_reply(seal, reply);
    return std::move(seal);
  }
  throw NotProven(fmt::format("the reply is for {}, and this archive has no seal with that root", root));
}

int run_seal(const Arguments& arguments) {
  if (arguments.has("--reply") != arguments.has("--ca")) throw BadInput("give --reply and --ca together");
  Archive archive = open_archive(arguments, "ARCHIVE");
  archive.keep_roster(nullptr);  // The manifest names the roster in use.
  archive.show_only_durable();
  const Seal seal =
      arguments.has("--reply") ? countersign(archive, arguments) : make_seal(archive, jobs_of(arguments));
  if (!seal.manifest)
    throw NotProven(fmt::format("the manifest in {} is missing or changed", seal.folder.string()));
  const std::string root = seal.folder.filename();
  if (!seal.countersignature.empty() && reply_is_intact(seal) == Intact::no)
    throw NotProven(fmt::format("root {}: {}", root, kReplyIsDamaged));
  const std::string manifest = seal.folder / kManifestFile;
  const std::string request = seal.folder / kRequestFile;
  const auto dated = seal.countersignature.empty()
                         ? std::nullopt
                         : std::optional(read_countersignature(seal.countersignature));
  if (arguments.json()) {
    print(Json::object()
              .set("root", root)
              .set("manifest", manifest)
              .set("sources", seal.manifest->sources.size())
              .set("request", request)
              .set("countersigned", dated ? Json(dated->time) : Json())
              .set("accuracy_us", dated && dated->accuracy_us ? Json(*dated->accuracy_us) : Json()));
    return kYes;
  }
  print_row("Root", root);
  print_row("Manifest", fmt::format("{}, with {} sources", manifest, seal.manifest->sources.size()));
  print_row("Countersigned",
            dated ? dated->describe() : "not yet: send " + request + " to an RFC 3161 authority");
  return kYes;
}

}  // namespace

void add_seal_command(Commands& commands) {
  commands.push_back(
      {"seal", "Cover all that an archive holds with one root, which an RFC 3161 authority can countersign",
       with_trust(
           {{"ARCHIVE", Parameter::required, "An archive's folder"},
            {"--reply", Parameter::optional, "Check and keep the authority's reply to a seal's request"},
            {"--ca", Parameter::optional, "Certificates, as PEM or DER, that vouch for that authority"},
            jobs_parameter()}),
       run_seal});
}

}  // namespace meshtime::cli
