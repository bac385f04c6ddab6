# Accepting a member who also asked through a group lost their texts

Found by a model that wrote none of the code, testing clients on a real cluster.

- **Symptom:** A text that followed a request by link stayed `delivered`, and was never shown.
- **Cause:** Accepting the later offer discarded the first request’s round.
- **Fix:** The contact’s mailboxes are probed from that round.
- **Cost:** One read for each day of the request’s age.
- **Test:** `TestAcceptingAnOfferShowsTheTextsOfAnEarlierRequest`
