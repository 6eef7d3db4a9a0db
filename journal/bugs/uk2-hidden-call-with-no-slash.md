# UK2: a hidden call with no slash in its path passed the proxies' patterns

**Fixed, but for a path with a zero byte behind HAProxy.** It is a case of [UE5](ue5-body-runs-as-a-call-behind-proxies.md).

**Found by** an outside test of the fixes to those patterns.

**How it showed.** A body began `DELETE %2Faccounts`, with a space and a tab before `HTTP/1.1`. A mock API that decodes such a path ran it 10 times of 10 behind nginx, HAProxy and Caddy, and with 40,000 tabs at the gate's proxy.

**Cause.** The patterns took only plain spaces for the line's second gap.

**Fix.** Both gaps take the same bytes. The same script then ran none of those.

**Test.** `TestProxiesLetNoBodyRunAsACall` and `TestTextThatIsNoCallDoesNotTellTheAPIToClose` have the case, and failed before.

**What is left.** HAProxy's patterns stop at a zero byte, so `%2Faccounts?` and a zero still ran 10 times of 10. To say "close" wherever a zero follows a word and a space would catch some honest binary files. We did not try that, and it has no test.
