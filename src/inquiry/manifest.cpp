#include "inquiry/manifest.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

using Fields = std::vector<std::string>;
using std::to_string;

constexpr std::string_view kFirstLine = "meshtime manifest ";

template <class Number>
Number number(const std::string& text, int base = 10) {
  return parse_number<Number>(text, base).value_or(0);
}

Fields fields_of(const Finding& finding) {
  return {"finding",
          to_string(finding.log.device),
          to_hex(finding.log.boot),
          finding.log.stream == Stream::journal ? "journal" : "stamps",
          to_string(finding.first),
          to_string(finding.last),
          finding.stamp ? to_string(*finding.stamp) : "",
          to_string(finding.when.earliest.ns),
          to_string(finding.when.latest.ns),
          std::string(name(finding.kind)),
          finding.detail};
}

Finding finding_from(const Fields& fields) {
  Finding finding{.log = {number<DeviceId>(fields[1]), number<BootId>(fields[2], 16),
                          fields[3] == "journal" ? Stream::journal : Stream::stamps},
                  .first = number<Seq>(fields[4]),
                  .last = number<Seq>(fields[5]),
                  .stamp = parse_number<std::size_t>(fields[6]),
                  .detail = fields[10],
                  .when = {{number<Nanos>(fields[7])}, {number<Nanos>(fields[8])}}};
  for (std::size_t kind = 0; kind < kFindingKinds; ++kind) {
    if (name(static_cast<FindingKind>(kind)) == fields[9]) finding.kind = static_cast<FindingKind>(kind);
  }
  return finding;
}

/// A line that is malformed changes nothing, or is written back differently.
void take_line(const std::string& line, Manifest& manifest) {
  const Fields fields = split_text(line, '\t');
  if (line == fmt::format("{}1", kFirstLine)) {
    manifest.version = 1;
  } else if (manifest.version > 1 && line == "astray") {
    manifest.astray = true;
  } else if (fields[0] == "roster" && fields.size() == 3) {
    manifest.roster_version = number<std::uint32_t>(fields[1]);
    manifest.roster = Reader(from_hex(fields[2]).value_or(Bytes())).array<sizeof(Digest)>();
  } else if (fields[0] == "source" && fields.size() > 1) {
    manifest.sources.push_back(parse_source(line.substr(fields[0].size() + 1)));
  } else if (fields[0] == "device" && fields.size() == 4) {
    const Bytes summary = from_hex(fields[2]).value_or(Bytes());
    Reader in(summary);
    Manifest::Share& share = manifest.shares[number<DeviceId>(fields[1])];
    share.items = read_summary(in);
    share.timeless = number<std::uint64_t>(fields[3]);
  } else if (fields[0] == "finding" && fields.size() == 11) {
    manifest.shares[number<DeviceId>(fields[1])].findings.push_back(finding_from(fields));
  } else if (manifest.version > 1 && (fields[0] == "unbroken" || fields[0] == "rewound") &&
             fields.size() == 5) {
    Stretches& start = manifest.shares[number<DeviceId>(fields[1])].stretches[number<BootId>(fields[2], 16)];
    (fields[0] == "unbroken" ? start.unbroken : start.rewound)
        .push_back({{number<Nanos>(fields[3])}, {number<Nanos>(fields[4])}});
  } else if (manifest.version > 1 && fields[0] == "unheeded" && fields.size() == 3) {
    manifest.shares[number<DeviceId>(fields[1])].unheeded.insert(number<DeviceId>(fields[2]));
  }
}

std::string lines_of(DeviceId device, const StretchesByStart& stretches) {
  std::string text;
  for (const auto& [boot, start] : stretches) {
    for (const auto& [word, spans] : {std::pair("unbroken", &start.unbroken), {"rewound", &start.rewound}}) {
      for (const Interval<Counter>& span : *spans)
        text +=
            fmt::format("{}\t{}\t{}\t{}\t{}\n", word, device, to_hex(boot), span.earliest.ns, span.latest.ns);
    }
  }
  return text;
}

}  // namespace

bool Manifest::covers_the_same_as(const Manifest& other) const {
  const auto contents = [](const Manifest& manifest) {
    Manifest bare{manifest.roster_version, manifest.roster, manifest.sources};
    for (const auto& [device, share] : manifest.shares) bare.shares[device].items = share.items;
    return to_text(bare);
  };
  return contents(*this) == contents(other);
}

bool Manifest::is_timeless(const Answer& answer) const {
  return version == 1 ? !rough_interval(answer) : !is_dated(answer, astray);
}

bool Manifest::names(const Roster& newest) const {
  const RosterPtr then = newest.at_version(roster_version);
  return then && sha256(roster_bytes(*then)) == roster;
}

std::string to_text(const Manifest& manifest) {
  std::string text = fmt::format("{}{}\nroster\t{}\t{}\n", kFirstLine, manifest.version,
                                 manifest.roster_version, to_hex(manifest.roster));
  if (manifest.astray) text += "astray\n";
  for (const Provenance& source : manifest.sources) text += fmt::format("source\t{}\n", to_line(source));
  for (const auto& [device, share] : manifest.shares) {
    if (share.items) {
      Writer summary;
      write_summary(summary, *share.items);
      text += fmt::format("device\t{}\t{}\t{}\n", device, to_hex(summary.view()), share.timeless);
    }
    for (const Finding& finding : share.findings) text += join_fields(fields_of(finding)) + '\n';
    text += lines_of(device, share.stretches);
    for (const DeviceId witness : share.unheeded) text += fmt::format("unheeded\t{}\t{}\n", device, witness);
  }
  return text;
}

Manifest parse_manifest(std::string_view text) {
  Manifest manifest;
  for (const std::string& line : split_text(text, '\n')) take_line(line, manifest);
  if (to_text(manifest) != text) throw NotProven("the manifest is damaged, or of a later version");
  return manifest;
}

Digest root_of(const Manifest& manifest) { return sha256(bytes_of(to_text(manifest))); }

}  // namespace meshtime::inquiry
