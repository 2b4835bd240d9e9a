// A text that covers everything in an archive at one moment. Its SHA-256 is the archive's root. See
// docs/formats-archive.md.
#pragma once

#include <map>

#include <set>
#include "inquiry/custody/item_tree.h"
#include "inquiry/intake/sources.h"
#include "inquiry/stretches.h"

namespace meshtime::inquiry {

/// A line of a device's account, which is shown only in the excerpts that it bears on.
struct Statement {
  std::string line;
  Summary summary;
  std::optional<Finding> finding;                                ///< If it is one.
  std::optional<std::pair<BootId, Interval<Counter>>> unbroken;  ///< Likewise.
};

/// Like statements that follow one another, as one branch of an account. Old pages seldom change, so they are
/// not written out or hashed again.
struct Page {
  static constexpr std::size_t kStatements = 64;
  struct Content {
    std::vector<Finding> findings;
    std::vector<Interval<MeshTime>> reaches;  ///< Of each of those.
    StretchesByStart stretches;
    std::vector<std::set<StampId>> tries;
    std::optional<Digest> secret;  ///< See `Manifest::secret`.
  };

  Summary root;
  std::shared_ptr<const Content> content;  ///< Null in a seal's, until it is opened.
  std::size_t seal = 0;                    ///< Which one in the line of seals has its text.
};
/// The roots and reaches of pages, by a digest of the rest of their contents.
using KnownPages = std::map<Digest, std::pair<Summary, std::vector<Interval<MeshTime>>>>;

struct Manifest {
  /// What it says of one device.
  struct Share {
    std::optional<Summary> items;  ///< Absent if there are none.
    std::uint64_t timeless = 0;    ///< See `is_timeless`.
    std::vector<Finding> findings;
    // Version 1 has neither of these.
    StretchesByStart stretches;
    std::set<DeviceId> unheeded;  ///< Their accusations of it, or their receipts, were set aside.
    /// Of each event with a try that has no date, which no span would bring in with the others.
    std::vector<std::set<StampId>> tries;
    // From version 3, all those are in a tree of statements. An excerpt has only some of them.
    std::optional<Summary> account;
    std::vector<Statement> statements;  ///< Those on no page.
    std::vector<Page> pages;
  };
  /// All that a manifest of version 3 shows of its sources, whose names are the collector's own affair.
  struct SourceList {
    std::uint64_t count = 0;
    std::string last_taken;
    Digest digest{};

    explicit SourceList(const std::vector<Provenance>& sources);
    friend bool operator==(const SourceList&, const SourceList&) = default;
  };
  /// The seal whose items it has too.
  struct Extension {
    Digest root{};
    std::uint64_t seals = 0;  ///< That one, and all that it extends.
  };
  /// The time in which stamps that a finding names may be selected.
  using ReachOf = std::function<Interval<MeshTime>(const Finding&)>;

  std::uint32_t roster_version = 0;
  Digest roster{};                  ///< SHA-256 of the roster's file.
  std::vector<Provenance> sources;  ///< Empty in an excerpt under version 3.
  SourceList source_list{sources};
  std::map<DeviceId, Share> shares;
  /// Version 4 has the form of 3, and says that its writer looked for unchecked last stamps.
  int version = 4;
  bool astray = false;  ///< See `FlagBook::is_astray`.
  std::optional<Extension> extends;

  void add_source(Provenance source);
  /// Statements are salted with it, so that nobody can confirm a guess at one that an excerpt hides. It comes
  /// from the first source that cannot be guessed either, and so stays as the archive grows or is copied.
  [[nodiscard]] std::optional<Digest> secret() const;
  /// Whether it counts a stamp as one that no span can be sure to select. Version 1 overlooks those that have
  /// any time at all.
  [[nodiscard]] bool is_timeless(const Answer& answer) const;
  /// Whether that version of `newest`, or of a branch that it has merged, is the roster that it names.
  [[nodiscard]] bool names(const Roster& newest) const;
};

/// Makes the share's account from its findings and stretches. Leaves its pages in `known`, and no others.
void give_account(DeviceId device, Manifest::Share& share, const Manifest::ReachOf& reach_of,
                  const std::optional<Digest>& secret, KnownPages& known);
std::vector<Statement> statements_of(DeviceId device, const Page::Content& content);
std::string text_of(const std::vector<Statement>& statements);
/// Adds what the pages of a seal's share say to the rest. It reads only those that `fresh` lacks. False if
/// one is damaged.
bool open_pages(DeviceId device, Manifest::Share& share, const std::vector<Page>& fresh,
                const std::optional<Digest>& secret, const std::function<std::string(const Page&)>& read);
/// The sources and statements, which a seal keeps beside the text. Empty before version 3.
std::string account_text(const Manifest& manifest);
/// Adds them to the parsed text. False unless they are the ones that it covers.
bool take_account(std::string_view text, Manifest& manifest, bool with_statements = true);
/// Adds a line of that device's account. False if it is malformed. It is not held against the root.
bool take_statement(const std::string& line, DeviceId device, Manifest::Share& share);

std::string to_text(const Manifest& manifest);
/// Throws NotProven unless `to_text` gives exactly this text for the result.
Manifest parse_manifest(std::string_view text);
Digest root_of(const Manifest& manifest);

}  // namespace meshtime::inquiry
