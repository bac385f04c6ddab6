// Skips the render of a component whose props have not changed.

import { Component } from './vendor/preact.js';
/** @import { Content } from './vendor/preact.js' */

/**
 * Preact has this only in preact/compat, which also changes the meaning of onChange.
 * @template {object} Props
 * @param {(props: Props) => Content} renderProps Its result must depend only on props, which are compared by identity.
 */
export function memoizeComponent(renderProps) {
  /** @extends {Component<Props>} */
  class Memoized extends Component {
    /** @param {Props} props */
    shouldComponentUpdate(props) {
      return Object.entries(props).some(([name, value]) => value !== Reflect.get(this.props, name));
    }

    render() {
      return renderProps(this.props);
    }
  }
  return Memoized;
}
